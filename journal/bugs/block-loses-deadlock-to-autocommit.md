# A block loses a deadlock to an autocommit query

**Found by** an independent tester (a model).

**How it showed.** A lone transaction block got `40P01` from a deadlock with an autocommit query, which the server could have executed again unnoticed.

**Cause.** A read counts as visible only if its statement returns rows, although the client also sees the row count of a write, which a replay must repeat. The lock table thus rated the block's replay
as harmless as the restart of an implicit transaction, and picked the younger one, or the one with fewer restarts.

**Fix.** If an autocommit statement's write waits for a block's read lock, any other harmless remedy comes first. Marking every row count as visible was rejected, because that would also subject blocks of plain updates to admission.

**Cost.** Such a statement restarts more often. An update of 300 rows beside 8 clients' blocks finished 86 and 89 times in 12 s, against 88 and 82, without an error.

**Tests.** `TestAutocommitStatementLosesToTheBlockWhoseReadItChanges` and test/bugs/history/block_loses_deadlock_to_autocommit.

**Regression.** The autocommit statement was then the victim of every such deadlock, until it got `40001`, as an independent tester (a model) showed (test/bugs/history/autocommit_update_gets_40001_beside_blocks).
It is now preferred only for its first three restarts. After those, a block can again get `40P01`.
