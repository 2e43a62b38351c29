# A schema could use new types before the upgrade was finalized

**Found by** the author of the types, and shown by an independent tester (a model).

**How it shows.** At cluster version 4, `CREATE EXTENSION vector` and a `point` column succeeded. The catalog decoder of that version knows neither type, so a rollback would leave the database unreadable.

**Cause.** DDL did not consult the cluster version.

**Fix.** Until version 5 is active, DDL gives `0A000` for the four new extensions, for `point` in a declaration or a stored expression, and for a new text search language in a stored expression.

**Not covered.** Text that is resolved when it runs: a routine's body, a trigger's argument, a setting, and a `regconfig` in a row. The previous binary fails only the statement that uses it.

**Test.** test/bugs/sql/new_types_before_finalization.
