# Slow clones block a neighbor's restore

**Found by** an independent tester (a model).

**How it showed.** Beside 16 long clones of one snapshot, the restore of one row in another database took 36 s in place of 0.1 s.

**Cause.** The [bound on replays](snapshot-clones-exceed-query-memory.md) was one queue of 16 slots for all databases and sizes.

**Fix.** `replayLimiter` has 16 slots for chains of up to 1 MiB and 24 for larger ones, and one source database takes at most 8. The prefetched bytes of a replay now shrink with its share of memory.
With 150 concurrent clones of five databases, the query node peaked at 461 MiB, and at 542 MiB with the single queue.

**Cost.** The clones of one database run 8 at a time on each query node. A large restore still waits while three or more other databases fill its class.

**Tests.** `TestReplaysWaitOnlyForTheirOwnDatabaseAndClass`, test/bugs/backup/slow_clones_block_neighbor_restore.

## Compressible databases

An independent tester (a model) found that 16 clones of two repetitive databases of 600 MB filled the small class, which followed a chain's compressed size. A restore of one row took 42 s, against 1.9 s on 063643c6.

**Fix.** The index has no uncompressed size, so a replay in a small slot first decodes its chain. Beyond 8 MiB it stops, and moves to the large class.

**Cost.** A chain of up to 1 MiB is read from the store twice.

**Tests.** `TestClassOfAReplayFollowsItsDecodedSize`, test/bugs/backup/compressible_clones_block_neighbor_restore.
