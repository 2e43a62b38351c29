# A new leader let writes pass the locks that a crash had lost

**Found by** an independent tester (a model) of transactions.

**How it showed.** A block read a row and inserted another. The home leader was killed, and another connection updated the first row. `COMMIT` failed with `40001`, which
Knex reports as success.

**Cause.** The lock table is in memory, and a block recovered its locks only with its next request.

**Options.** Replicating each lock would add a commit's latency to every statement. Storing the table periodically would miss the blocks that are younger than the period. A pause after
every election would delay the databases that have no block.

**Fix.** While blocks write, home stores a marker every 3 s. A leader that finds one from the last 5 minutes holds back the database's commits and new locks for 350 ms. In that time, each
block's heartbeat brings its locks back. The block still validates its reads, so no guarantee depends on these times. A planned handover replaces the marker by the table, and has no pause.

**What remains.** `COMMIT` can still fail if the block's query node stalls or cannot reach the new leader in time, which [no design avoids](limits-of-locking.md).

A tester (a model) of the first version found that heartbeats recovered locks which `ROLLBACK TO` had released, and none of a block whose first write exceeded the limit. The
list is now cut at the limit and renewed after a rollback, and a release also applies to recovered locks (test/bugs/transactions/recovered_lock_survives_rollback_to and
large_block_recovers_no_lock).

The original script then still failed in 8 of 14 runs. Placement often moved the leadership again within the 350 ms, and that handover stored an incomplete table as a complete one. Such a table now
continues the recovery. A leader that takes over writing blocks replaces the stored table by a marker in one command, and a block waits for a first marker for up to 100 ms. The script then passed 20 of 20
runs; the scripted race `lock_recovery` covers these steps.

The first versions also recovered only 256 reads and 256 other locks, because each statement copied the list, and ignored a marker after 10 s, so an election of over 7 s lost every lock. A statement now appends
to the list, and a marker outlives the default idle timeout of a block (`TestLargeBlockRecoversItsLastLock`, `lock_recovery`).

**Cost.** After a crash, writes to a database that has had a writing block in the last 5 minutes resume 350 ms later. Such a block keeps a second list of its locks, which it rebuilds after a rollback. Its statements add to that, and the first one after a quiet period waits for one more commit.

**Tests.** `TestIdleBlockRecoversItsLocksBeforeAConflictingWrite` in the simulation, and test/bugs/transactions/knex_commit_error_loses_write.
