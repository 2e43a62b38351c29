# Concurrent clones exceed the query node's memory

**Found by** an independent tester (a model).

**How it shows.** Concurrent clones of a snapshot take a query node far beyond `--memory`.

**Cause,** as read in the code. `Store.replayChain` in `internal/backup/replay.go` gives each replay 64 MiB of sorted changes and 16 MiB of prefetched extents under
`admission.NewUnlimitedMeter`, and `tenant.Service` bounds neither the number of replays nor their sum. Only `backup restore` has slots.

**Fix.** A query node runs at most 40 replays at once, in [two classes](slow-clones-block-neighbor-restore.md). One that starts as the Nth sorts 64 MiB / N in memory and prefetches a quarter of that, so all together
sort less than 280 MiB there, and a single one is unchanged.

**Cost.** Further clones and restores of past states wait for a slot.

**Tests.** `TestReaderBoundsItsConcurrentReplays`, test/bugs/backup/snapshot_clones_exceed_query_memory.
