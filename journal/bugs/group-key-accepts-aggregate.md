# A group key can have an aggregate inside a set-returning call

**Found by** an independent tester (a model) of the SQL fixes.

**How it shows.** `SELECT generate_series(1, count(*)) ... GROUP BY 1` returns no rows. PostgreSQL gives `42803`. b8828e1 has the same fault.

**Cause.** The check did not enter the arguments of a set-returning call. It now does, also for window calls.

**Test.** `TestSQL/query/shared_keys`.
