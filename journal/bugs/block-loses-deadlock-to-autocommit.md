# A block loses a deadlock to an autocommit query

**Found by** an independent tester (a model).

**How it shows.** A lone transaction block gets `40P01` from a deadlock with an autocommit query, which the server could have executed again unnoticed.

**Cause,** as read in the code. `internal/sql/transaction/locks.go` sets `Statement.IsVisible` only if a statement returns rows, although the client also sees the row count of an UPDATE,
DELETE, MERGE or INSERT ... ON CONFLICT, and a replay must repeat it. In `edge.getHarm` in `internal/storage/locktable/deadlock.go` thus rates the block's replay as harmless as the restart
of an implicit transaction, and `compareRemedies` picks the younger one, or the one with fewer restarts.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/history/block_loses_deadlock_to_autocommit.
