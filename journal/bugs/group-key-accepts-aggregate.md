# A group key can have an aggregate inside a set-returning call

**Found by** an independent tester (a model) of the SQL fixes.

**How it shows.** `SELECT generate_series(1, count(*)) ... GROUP BY 1` returns no rows. PostgreSQL gives `42803`. b8828e1 has the same fault.

**Open.** The cause was not traced, and no fix was tried.

**Test.** The expected failure test/bugs/sql/group_key_accepts_aggregate_in_set_function.
