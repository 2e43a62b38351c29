# A long validation stopped all writes of its database

**Found by** an independent tester (a model) of the backup.

**How it showed.** A statement scanned 1.5 million rows 200 times and inserted one row. Every write of the database then waited for 60 s, and its advisory locks went to waiters.

**Cause.** A one-phase commit validates its reads under the database's latch, and the choice of one phase depended only on the size of the writes.

**Fix.** After 100 ms of modelled work, the commit gives way. The coordinator validates by advancing its snapshot, which needs no latch, and commits again. If the table has changed
again, it uses two phases. Two phases alone kept the advisory locks, but writes still waited for 43 s, because they wait for a backup that a validating commit holds back.

**What remains.** If the table keeps changing, the validation runs twice, and with a backup, writes wait during the second from its ninth second on. A single scan is not interrupted.

**Tests.** `TestLongValidationRunsOutsideTheCommit`, test/bugs/backup/one_phase_validation_blocks_database.
