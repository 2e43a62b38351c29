# A new leader let writes pass the locks that a crash had lost

**Found by** an independent tester (a model) of transactions.

**How it showed.** A block read a row and inserted another. The home leader was killed, and another connection updated the first row. `COMMIT` failed with `40001`, which
Knex reports as success.

**Cause.** The lock table is in memory, and a block recovered its locks only with its next request.

**Options.** Replicating each lock would add a commit's latency to every statement. Storing the table periodically would miss the blocks that are younger than the period. A pause after
every election would delay the databases that have no block.

**Fix.** While blocks write, home stores a marker every 3 s. A leader that finds one from the last 10 s holds back the database's commits and new locks for 350 ms. In that time, each
block's heartbeat brings its locks back. The block still validates its reads, so no guarantee depends on these times. A planned handover replaces the marker by the table, and has no pause.

**What remains.** `COMMIT` can still fail if the block's query node stalls or cannot reach the new leader in time, if the election takes over 7 s, or if the conflict is with a read or a lock beyond the block's first 256 of each.

A tester (a model) of the first version found that heartbeats recovered locks which `ROLLBACK TO` had released, and none of a block whose first write exceeded the limit. The
list is now cut at the limit and renewed after a rollback, and a release also applies to recovered locks (test/bugs/transactions/recovered_lock_survives_rollback_to and
large_block_recovers_no_lock).

The original script then still failed in 8 of 14 runs. Placement often moved the leadership again within the 350 ms, and that handover stored an incomplete table as a complete one. Such a table now
continues the recovery. A leader that takes over writing blocks replaces the stored table by a marker in one command, and a block waits for a first marker for up to 100 ms. The script then passed 20 of 20
runs; the scripted race `lock_recovery` covers these steps.

**Cost.** After a crash, writes to a database that has had a writing block in the last 10 s resume 350 ms later. Each statement of such a block copies its list of locks, and the first one after a quiet period waits for one more commit.

**Tests.** `TestIdleBlockRecoversItsLocksBeforeAConflictingWrite` in the simulation, and test/bugs/transactions-leads/knex_commit_error_loses_write.
