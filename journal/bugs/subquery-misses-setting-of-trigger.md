# A subquery missed the parameter that a trigger had set

**Found by** an independent tester (a model), in a review of [a related fix](subquery-keeps-rows-of-previous-user.md).

**How it showed.** A `BEFORE` trigger set the tenant of each row. The policy's correlated subquery checked all rows against the first tenant, and accepted a forbidden one.

**Cause.** The binder's search for effects omitted the triggers of the statement's own targets.

**Fix.** An enabled `BEFORE` or `INSTEAD OF` row trigger of a target that can change a run-time parameter or the catalog sets `Binding.CanChangeSettings`. Buffered results and the filters that storage
tests then follow the parameters, and the subqueries of `RETURNING` are not read ahead.

**Failed attempt.** Setting `ChangesStableValues` kept every stable filter from storage. With an `EXECUTE` in the trigger, a block's write locked every row, and one `UPDATE` of a table with 100,000 rows
cost 1,029 RU in place of 23, as an independent tester (a model) found.

**Cost.** With such a trigger, or one that runs `EXECUTE`, storage does not test a correlated lookup's filter on a stable value, and a correlated subquery of `RETURNING` can take a round trip per row.
The filter of an `UPDATE` or `DELETE` still runs up to a batch ahead of the trigger.

**Tests.** `TestSQL/dml/stateful_calls`, `TestSQL/dml/trigger_settings`, `TestTriggerThatCanChangeSettingsLocksNoRejectedRow`, `roles/policy_keeps_setting_before_trigger` and `transactions/trigger_with_execute_widens_locks`.
