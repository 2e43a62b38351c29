# A speculative call left its `SET` clauses in effect

**Found by** an independent tester (a model) of roles, by comparison with PostgreSQL 17. No release has it.

**How it showed.** After a filter had called a `STABLE` function with `SET search_path = ''`, the next statement of the transaction gave `42P01`.
Every other parameter stayed too, so a policy that reads one could show hidden rows.

**Cause.** A routine that failed left its settings to the rollback. A speculative call ends with an error at its first read, and no rollback follows it.

**Fix.** A routine undoes its `SET` clauses on every exit, as it already did for `SECURITY DEFINER`. Treating the clause as an effect would have disabled
batching for the usual policy helpers, which all set `search_path`.

**Test.** internal/sql/sqltest/testdata/access/routine_calls.
