# A rolled-back write under an advisory lock failed the `COMMIT`

**Found by** an independent tester (a model) of blocks. b8828e1 has the bug too.

**How it showed.** A block held an advisory lock, rolled back its only write to a savepoint, and read a row. Another session updated that row, and the block's `COMMIT` got `40001`.

**Cause.** The commit checked the lock's lease after any attempt to write. That check made it validate the reads, whose locks storage had ended as a reader's.

**Fix.** Only a commit with buffered writes checks the leases.

**Cost.** A block that has only locked rows, or written temporary tables, does not learn of a lost lease at its `COMMIT`.

**Tests.** `TestBlockUnderAnAdvisoryLockCommitsAfterItsOnlyWriteIsRolledBack`.
