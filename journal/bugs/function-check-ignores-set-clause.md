# `CREATE FUNCTION` checked its body under the session's `search_path`

**Found by** an independent tester (a model) of the clients.

**How it showed.** A function with `SET search_path = app` whose body named a table of that schema got `42P01`, or `42704` for a variable of its row type. With `SET search_path = ''`, a body
that no call could run was accepted.

**Cause.** The check validated the `SET` clauses, but did not apply them.

**Fix.** It binds a quoted body under the function's own path. A standard body is bound under the session's, as in PostgreSQL.

**Cost.** A body that is valid only under the session's path is now refused, as in PostgreSQL.

**Tests.** `TestSQL/plpgsql/body_search_path`, test/bugs/sql/function_check_ignores_set_clause.
