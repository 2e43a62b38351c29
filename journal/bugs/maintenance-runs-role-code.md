# `REFRESH`, `REINDEX` and table rewrites let one role run code as another

**Found by** an independent tester (a model) of roles.

**How it showed.** A role with `MAINTAIN` put its functions on the path of the owner's code. In the other direction, a role's function left a deferred trigger or a `search_path` in the session of the
user who refreshed or reindexed its objects. A rewrite ran the functions of indexes as the caller.

**Cause.** `SwitchToOwner` replaced only the role, and a rewrite did not call it.

**Fix.** `Environment.RunRestricted` runs the query of a materialized view, and the user code of an index that is built or checked, as the owner and without the caller's objects. It restores the settings, and gives `42501` for a
deferred trigger or check and for a change of a temporary object. The index's evaluator enters the mode, so no statement can omit it. `baltradb_check_indexes` no longer continues after the error of a function that has written.

A referential action and a `SECURITY DEFINER` function keep the session's path, as in PostgreSQL.

**Failed attempt.** A literal such as `'t'::regclass` is resolved at execution, so `CREATE MATERIALIZED VIEW` looked for it under the restricted path, as an independent tester (a model) found. An execution now keeps the path
of its literals. A function's own `search_path` also showed the caller's temporary objects.

**Cost.** As in PostgreSQL 17, the functions of a materialized view must qualify their names or set a path.

**Tests.** `TestSQL/access/restricted_operations`, `TestIndexFunctionLeavesNothingInTheSession`, test/bugs/roles/maintenance_defers_trigger_to_caller, maintenance_keeps_settings_of_function,
maintain_privilege_runs_code_as_owner and table_rewrite_runs_index_function_as_caller, and test/bugs/sql/materialized_view_rejects_regclass_literal.
