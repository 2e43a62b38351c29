# A cascade deleted a row whose foreign key check should have failed

**Found by** an independent tester (a model) of the clients.

**How it showed.** A `MERGE` or `WITH` pointed a row at a parent that the same statement deleted later. It succeeded, and the cascade deleted that row and its subtree. PostgreSQL gives `23503`.

**Cause.** The queue ran all referential actions before all parent checks, and a check is canceled once its row has changed.

**Fix.** Before each batch of actions, the checks run whose parent's key was written after their row. Running the whole queue in order would cost a round trip for each row of a cascade through composite keys.

**Tests.** `TestSQL/dml/checks_before_actions` and test/bugs/sql/cascade_deletes_row_that_fails_parent_check.

## Open

Two more testers (models) found three cases in test/bugs/sql. Each needs a statement that writes a child and removes its ancestors through `WITH`.

| Case | Result |
| --- | --- |
| second_cascade_level_cancels_parent_check | The original fault, if only a cascade deletes the parent. 063643c6 has it too. |
| parent_check_precedes_earlier_cascade, parent_check_survives_earlier_set_null | A needless `23503` for a row that another key's earlier action deletes or rewrites. These come from the fix, which stays because the old fault deleted rows. |

**Attempt, undone.** 8692305b ran another foreign key's earlier actions before the check. Actions are grouped by foreign key, so a later one overtook a `NO ACTION` check (later_cascade_runs_with_earlier_one_before_parent_check).
What remains to try is to split the groups at each check whose parent a cascade can reach.
