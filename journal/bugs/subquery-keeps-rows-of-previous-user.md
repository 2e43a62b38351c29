# A subquery kept the rows of the previous user

**Found by** an independent tester (a model) of roles and policies.

**How it showed.** A statement called `set_config('request.user_id', ...)` for each user, and then a lateral subquery on a table with a policy. All users got the first one's rows.

**Cause.** The buffer of a join or of a restarted subquery, and the result of a correlated subquery, lasted until an outer value changed. They ignored run-time parameters.

**Fix.** In a statement with `Binding.ChangesStableValues`, such a result is computed again after a built-in parameter, or a custom one that it has read, has changed, unless its plan is
immutable or volatile. A correlated common table is computed again for each outer row. An uncorrelated subquery still runs once, as in PostgreSQL.

**Rejected.** `Environment.SettingsVersion`, which every call of a function with a `SET` clause advances. And a comparison of all parameters: a tester (a model) showed that an
unrelated one made an anti join quadratic.

**Cost.** A statement that changes such a parameter for each row reads such an input for each row.

**Tests.** `TestSQL/access/user_switch_per_row`, `TestStatefulCallKeepsBatchesThatItCannotAffect`, `sql/setting_change_makes_anti_join_quadratic` and `roles/subquery_keeps_rows_of_previous_user`.
