# PL/pgSQL refuses `SHOW ... INTO`

**Found by** an independent tester (a model).

**How it shows.** `SHOW ... INTO` gives `42601`, directly and through `EXECUTE`.

**Cause.** `Host.ExecuteUtility` returns only a tag, and no rows.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/sql/routine_refuses_show_into.
