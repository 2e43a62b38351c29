# A replay omitted an error of Parse

**Found by** an independent tester (a model) of apps.

**How it showed.** Under a savepoint, Parse gave `42P01`. A migration then created that table and inserted a row elsewhere. The block saw the row and committed, so it had seen half of the migration.

**Cause.** The changed catalog caused a replay, whose record has only executed portals.

**Fix.** Such an error counts as a query. A replay plans the statement of a failed Parse again, and compares the error. After an error of Bind or Describe, it requires the same catalog version.

**Failed attempt.** The first fix required that version after Parse too. A tester (a model) found that unrelated DDL then failed the block, even a `READ ONLY` one.

**Cost.** After such an error of Bind or Describe, a block that is not `READ ONLY` gets `40001` if any DDL commits while it holds no locks.

**What remains.** A Describe that succeeds is not repeated either. An execution of its statement still compares the columns.

**Tests.** `TestErrorOfParseCountsAsARead`, `TestErrorOfParseSurvivesUnrelatedDDL`.
