# A subquery missed the parameter that a trigger had set

**Found by** an independent tester (a model), in a review of [a related fix](subquery-keeps-rows-of-previous-user.md).

**How it showed.** A `BEFORE` trigger set the tenant of each row. The policy's correlated subquery checked all rows against the first tenant, and accepted a forbidden one.

**Cause.** The binder's search for effects omitted the triggers of the statement's own targets.

**Fix.** An enabled `BEFORE` or `INSTEAD OF` row trigger of a target that can change a run-time parameter or the catalog sets `Binding.ChangesStableValues`. It does not set
`HasStatefulCalls`, so no trigger shortens a batch.

**Cost.** With such a trigger, or one that runs `EXECUTE`, storage does not test a filter on a stable value. The filter of an `UPDATE` or `DELETE` still runs up to a batch ahead of the trigger.

**Tests.** `TestSQL/dml/stateful_calls` and `roles/policy_keeps_setting_before_trigger`.
