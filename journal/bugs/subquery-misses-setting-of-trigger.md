# A subquery missed the parameter that a trigger had set

**Found by** an independent tester (a model), in a review of [a related fix](subquery-keeps-rows-of-previous-user.md).

**How it showed.** A `BEFORE` trigger set the tenant of each row. The policy's correlated subquery checked all rows against the first tenant, and accepted a forbidden one.

**Cause.** The binder's search for effects omitted the triggers of the statement's own targets.

**Fix.** An enabled `BEFORE` or `INSTEAD OF` row trigger of a target that can change a run-time parameter or the catalog sets `Binding.ChangesStableValues`. It does not set
`HasStatefulCalls`, so no trigger shortens a batch.

**Cost.** With such a trigger, or one that runs `EXECUTE`, storage does not test a filter on a stable value. The filter of an `UPDATE` or `DELETE` still runs up to a batch ahead of the trigger.

**Tests.** `TestSQL/dml/stateful_calls` and `roles/policy_keeps_setting_before_trigger`.

## Open

An independent tester (a model) found a regression of this fix. `listEarlyTriggerFunctions` ignores the trigger's event, and any `EXECUTE` sets `ChangesStableValues`. Storage then tests no stable filter, so a block's write locks
every row, and one `UPDATE` of a table with 100,000 rows cost 1,029 RU in place of 23. The fix stays, because its bug bypassed a policy. Matching the event, and enabling only the tracker of settings, has not been tried.
The expected failure is test/bugs/transactions/trigger_with_execute_widens_locks.
