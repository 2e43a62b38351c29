# A deferred patch reordered sequence values

**Found by** an independent tester (a model) of the core.

**How it showed.** Blocks incremented an account's version and then appended a ledger entry. Entries committed with a serial ID below the one that they had read.

**Cause.** A deferred patch takes no row lock, so `nextval` ran before the block waited. No commit validates a sequence or the clock.

**Fix.** A block locks its patched rows before it uses a sequence or reads the clock.

**Cost.** Blocks that increment a counter and then take a sequence value wait for each other, as in PostgreSQL, and suspend deferred patches for the counter's table.
Blocks that insert first are unaffected.

**Tests.** `TestDeferredPatchLocksItsRowBeforeAnOrderedValue`, and test/bugs/history/deferred_update_reorders_sequence_values.
