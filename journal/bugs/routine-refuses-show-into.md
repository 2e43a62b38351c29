# PL/pgSQL refuses `SHOW ... INTO`

**Found by** an independent tester (a model).

**How it shows.** `SHOW ... INTO` gives `42601`, directly and through `EXECUTE`.

**Cause.** `Host.ExecuteUtility` returns only a tag, and no rows.

**Fix.** A routine plans `SHOW name` as a query of `current_setting`, so it also works in a `FOR` loop. `SHOW ALL` gives `0A000`.

**Tests.** `TestSQL/plpgsql/show` and test/bugs/sql/routine_refuses_show_into.
