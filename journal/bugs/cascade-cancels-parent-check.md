# A cascade deleted a row whose foreign key check should have failed

**Found by** an independent tester (a model) of the clients.

**How it showed.** A `MERGE` or `WITH` pointed a row at a parent that the same statement deleted later. It succeeded, and the cascade deleted that row and its subtree. PostgreSQL gives `23503`.

**Cause.** The queue ran all referential actions before all parent checks, and a check is canceled once its row has changed.

**Fix.** In a statement with several writes, each check of its own rows has a position among the removed keys, as in PostgreSQL's queue. If an action of the first level can add or remove a key that a check between two removed keys requires,
the level runs key by key. Otherwise the actions stay grouped, and a check precedes them if it precedes the first write of its row. The check of a rewritten row is postponed to the statement's end, or to the next `AFTER` trigger that an action has queued.
Once a trigger has run, it is postponed only within a level, and only if its parent's key is unchanged.
Any other check follows the cascade, unless its parent's key was written after its row: then it precedes the next level.

**Cost.** Only in a statement with several writes: a level that runs key by key takes a round trip for each key whose children an earlier action has changed.

**Tests.** `TestSQL/dml/checks_before_actions`, `TestUnaffectedParentCheckKeepsCascadeGrouped`, and in test/bugs/sql cascade_deletes_row_that_fails_parent_check, second_cascade_level_cancels_parent_check, parent_check_precedes_earlier_cascade,
parent_check_survives_earlier_set_null and later_cascade_runs_with_earlier_one_before_parent_check.
Against the attempt ced13dd2 below: tenant_rename_fails_parent_check_of_grouped_cascade, tenant_rename_runs_key_by_key_and_exhausts_budget, bulk_delete_fails_parent_check_of_grouped_cascade and delete_with_trigger_skips_check_of_removed_default.
Against the postponement and the split: postponed_parent_check_follows_later_trigger, trigger_update_lets_cascade_cancel_parent_check and bulk_delete_beside_insert_runs_key_by_key_and_exhausts_budget.
Of 12,000 random statements, most of them with `WITH`, 62 differed from PostgreSQL with the first attempt below, and 5 of those differ now. Of 10,770 plain ones, the same 34 differ with both.

## Attempts, undone

| Attempt | Result |
| --- | --- |
| Before each batch of actions, the checks ran whose parent's key was written after their row. | It missed a parent that only a cascade deletes, and gave a needless `23503` for a row that an earlier action deletes or rewrites. |
| 8692305b ran another foreign key's earlier actions before the check. | Actions are grouped by foreign key, so a later one overtook a `NO ACTION` check. |
| The check of a rewritten row was queued again at its turn. | That is later than PostgreSQL's position, and gave a needless `23503` between two levels of a cascade. |
| Every level that writes a checked row or its parent's table ran key by key. | Renumbering 10,000 rows with two self references spent the default burst. |
| ced13dd2 gave a position to every check, also to those that actions queue. | An independent tester (a model) of SQL found plain statements that got a needless `23503`, missed one, or spent the default burst. |
| A postponed check followed all triggers, and any check of a cascade's child table split the level. | Another tester (a model) saw a trigger insert the parent first, a trigger's update cancel a check, and a bulk delete spend the default burst. |

## Open

PostgreSQL queues the check of a rewritten row with the rewriting action, and gives `23503` if the parent is missing then. Here a later action can still delete or repair that row, so the statement succeeds, with no orphan
(the expected failure test/bugs/sql/cascade_deletes_rewritten_row_before_parent_check). Likewise, PostgreSQL checks at once that `SET DEFAULT` has not assigned the removed key, and here a later action can delete that row first.

For the same reason, a statement can succeed if a later level repairs a row whose check an action has queued, or a row that a trigger updates between two levels after its check has passed.
Of 25,620 random statements, most with triggers, two of the latter kind gave PostgreSQL's `23503` before ced13dd2 and now succeed.

The narrower postponement and split leave two cases in test/bugs/sql, which pass on 063643c6. No further fix was tried.

- noop_trigger_makes_check_of_rewritten_row_fail is a regression from `hasCalledTrigger`, which cannot tell a trigger's write from an action's. The rule stays, because without it a statement succeeds and loses its row. A fix must record the rows that actions rewrite.
- insert_between_bulk_deletes_runs_key_by_key_and_exhausts_budget: `changesRequiredKeys` compares only primary keys, and splits the level for any other key. A fix must decode that key from each child.
