# A cascade deleted a row whose foreign key check should have failed

**Found by** an independent tester (a model) of the clients.

**How it showed.** A `MERGE` or `WITH` pointed a row at a parent that the same statement deleted later. It succeeded, and the cascade deleted that row and its subtree. PostgreSQL gives `23503`.

**Cause.** The queue ran all referential actions before all parent checks, and a check is canceled once its row has changed.

**Fix.** Before each batch of actions, the checks run whose parent's key was written after their row. Running the whole queue in order would cost a round trip for each row of a cascade through composite keys.

**Regression,** from another tester (a model). The check also preceded the earlier cascade of another foreign key, and gave a needless `23503`. Such actions now run first (test/bugs/sql/parent_check_precedes_earlier_cascade).

**Tests.** `TestSQL/dml/checks_before_actions` and test/bugs/sql/cascade_deletes_row_that_fails_parent_check.
