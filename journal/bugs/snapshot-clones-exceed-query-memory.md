# Concurrent clones exceed the query node's memory

**Found by** an independent tester (a model).

**How it shows.** Concurrent clones of a snapshot take a query node far beyond `--memory`.

**Cause,** as read in the code. `Store.replayChain` in `internal/backup/replay.go` gives each replay 64 MiB of sorted changes and 16 MiB of prefetched extents under
`admission.NewUnlimitedMeter`, and `tenant.Service` bounds neither the number of replays nor their sum. Only `backup restore` has slots.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/backup/snapshot_clones_exceed_query_memory.
