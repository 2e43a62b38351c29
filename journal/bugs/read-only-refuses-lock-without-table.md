# A read-only transaction refused a locking clause that locks nothing

**Found by** an independent tester (a model) of the fixes.

**How it showed.** `PERFORM FROM generate_series(1, 2) FOR UPDATE` gave `25006`. PostgreSQL accepts it.

**Cause.** The check of a client's statement refused every locking clause, and routines had just begun to share that check.

**Fix.** The binder lists the tables and views to which a locking clause applies, and the check needs one.

**Cost.** None.

**Test.** `TestSQL/plpgsql/read_only_statements`.
