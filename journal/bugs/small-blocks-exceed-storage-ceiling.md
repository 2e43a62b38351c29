# Small blocks exceed the storage ceiling

**Found by** an independent tester (a model).

**How it shows.** A database with `storage_bytes` of 1 MiB, whose ceiling is 20 MiB, commits over 30 MiB.

**Cause,** as read in the code. A block that adds at most 64 KiB reserves nothing (`storageGraceSize` in `internal/storage/concurrency/storage_budget.go`), the limit on uncommitted writes is
per query node, and COMMIT checks no budget ([why](limits-at-commit.md)).

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/containment/small_blocks_exceed_storage_ceiling.
