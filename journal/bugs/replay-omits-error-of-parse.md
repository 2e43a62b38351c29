# A replay omitted an error of Parse

**Found by** an independent tester (a model) of apps.

**How it showed.** Under a savepoint, Parse gave `42P01`. A migration then created that table and inserted a row elsewhere. The block saw the row and committed, so it had seen half of the migration.

**Cause.** The changed catalog caused a replay, whose record has only executed portals.

**Fix.** Such an error of Parse, Bind or Describe counts as a query, and a replay then requires the same catalog version. Recording these messages as steps was rejected as a second kind of step for a rare case.

**Cost.** Such a block gets `40001` if it loses its locks and any DDL commits.

**What remains.** A Describe that succeeds is not repeated either. An execution of its statement still compares the columns.

**Tests.** `TestErrorOfParseCountsAsARead`.
