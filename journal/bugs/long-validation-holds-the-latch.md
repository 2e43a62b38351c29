# A long validation stopped all writes of its database

**Found by** an independent tester (a model) of the backup.

**How it showed.** A statement scanned 1.5 million rows 200 times and inserted one row. Every write of the database then waited for 60 s, and its advisory locks went to waiters.

**Cause.** A one-phase commit validates its reads under the database's latch, and the choice of one phase depended only on the size of the writes.

**Fix.** After 100 ms of modelled work, the commit gives way to two phases, which validate without the latch. A single scan is not interrupted.

**Cost.** That work is repeated.

**Test.** test/bugs/round-two/one_phase_validation_blocks_database.
