# A deferred patch reordered sequence values

**Found by** an independent tester (a model) of the core.

**How it showed.** Blocks incremented an account's version and then appended a ledger entry. Entries committed with a serial ID below the one that they had read.

**Cause.** A deferred patch takes no row lock, so `nextval` ran before the block waited. No commit validates a sequence or the clock.

**Fix.** A block locks its patched rows before it uses a sequence or reads the clock.

**Cost.** Blocks that increment a counter and then take a sequence value wait for each other, as in PostgreSQL, and suspend deferred patches for the counter's table.
Blocks that insert first are unaffected.

**Tests.** `TestDeferredPatchLocksItsRowBeforeAnOrderedValue`, and test/bugs/history/deferred_update_reorders_sequence_values.

## Regression: the late row lock deadlocked

**Found by** an independent tester (a model) of this fix. Blocks incremented a counter, read a balance or took an advisory lock, and inserted a row with a serial ID. 15 of 20 got `40P01`.

**Cause.** The row lock came only at `nextval`, after the block's other locks, which inverted the client's lock order.

**Fix.** A block also locks its patched rows before each read, row lock, table lock and advisory lock, except in a blind update.

**Failed attempt.** Without that exception an update of an absent row waited, which `TestBlindUpdatesOfAContendedRowDoNotWait` showed.

**Cost.** Only blocks whose patch is followed by nothing but blind updates and inserts that read nothing keep the shortcut. Any other suspends it for the table.
The locks of those statements still precede a late row lock. A cycle through them needs a replay, and gives `40P01` if that fails.

**Tests.** `TestDeferredPatchLocksItsRowBeforeLaterLocks`, and deferred_update_deadlocks_after_read and deferred_update_deadlocks_with_advisory_lock in test/bugs/history.

## Open

Another independent tester (a model) showed two effects of the late row lock. The fix stays, because a wrong balance is worse. Removing the shortcut would end both, but the manual promises that blind updates do not wait. That was not tried.

| Expected failure in test/bugs/history | Effect |
| --- | --- |
| deferred_update_gives_40P01_for_violation | Two blocks increment the counter, write the same row, and then read. The loser gets `40P01` instead of its constraint's error. |
| deferred_update_makes_unrelated_read_wait | The update's wait occurs in a later statement, under that statement's timeouts and despite its `NOWAIT`. |
