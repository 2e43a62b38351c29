# Each compilation scanned all reachable routines

**Found by** an independent tester (a model), in a review of [the order of stateful calls](rows-are-read-ahead-of-volatile-call.md). No release had it.

**How it showed.** A call of a cheap function that can dispatch to 48 kB of others cost 155 request units instead of 2, and 1,000 calls with different literals got `53400`.

**Cause.** The binder listed all tokens of each reachable body and looked up each one, for every statement.

**Fix.** `Catalog.RoutineEffects` keeps the effects of each called function or domain, for the last search path. A scan keeps only the distinct identifiers of a body, and looks up each once.

**Cost.** The first call after a schema change or with another search path scans again, as does each call of a `STABLE` function that reaches volatile reads of about 250 tables.
The entries, of at most about 1 kB for each function, and the identifiers of a running scan are outside the memory account.

**Tests.** `TestCompilationReusesRoutineEffects` and `sql/routine_scan_exceeds_budget`.
