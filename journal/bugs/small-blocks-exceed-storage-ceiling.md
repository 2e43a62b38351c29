# Small blocks exceed the storage ceiling

**Found by** an independent tester (a model).

**How it showed.** A database with `storage_bytes` of 1 MiB, whose ceiling is 20 MiB, commits over 30 MiB.

**Cause.** A block that adds at most 64 KiB reserves nothing (`storageGraceSize` in `internal/storage/concurrency/storage_budget.go`), the limit on uncommitted writes is
per query node, and COMMIT checks no budget ([why](limits-at-commit.md)).

**Fix.** A query node sums the unreserved growth of a database's blocks. Above 512 KiB, a small block reserves its growth at home too. Home admits those up to 8 MiB below the ceiling, which leaves room
for the unreserved growth of 16 query nodes. The error still comes at a statement. No message changes; a home on 063643c6 ignores small reservations.

**Cost.** One more round trip in a block that writes while the node's other blocks hold 512 KiB.

**Tests.** `TestSmallBlocksTogetherStayWithinTheStorageCeiling` and test/bugs/containment/small_blocks_exceed_storage_ceiling.
