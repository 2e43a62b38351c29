# A new leader let writes pass the locks that a crash had lost

**Found by** an independent tester (a model) of transactions.

**How it showed.** A block read a row and inserted another. The home leader was killed, and another connection updated the first row. `COMMIT` failed with `40001`, which
Knex reports as success.

**Cause.** The lock table is in memory, and a block recovered its locks only with its next request.

**Options.** Replicating each lock would add a commit's latency to every statement. Storing the table periodically would miss the blocks that are younger than the period. A pause after
every election would delay the databases that have no block.

**Fix.** While blocks write, home stores a marker every 3 s. A leader that finds one from the last 10 s holds back the database's commits and new locks for 350 ms. In that time, each
block's heartbeat brings its locks back. The block still validates its reads, so no guarantee depends on these times. A planned handover replaces the marker by the table, and has no pause.

**What remains.** `COMMIT` can still fail if the block's query node stalls or cannot reach the new leader in time, if the election takes over 7 s, or if the conflict is with a lock beyond the block's first 256.

**Cost.** After a crash, writes to a database that has had a writing block in the last 10 s resume 350 ms later. Each statement of such a block copies its list of locks.

**Tests.** `TestIdleBlockRecoversItsLocksBeforeAConflictingWrite` in the simulation, and test/bugs/transactions-leads/knex_commit_error_loses_write.
