# A loop's catalog query sees the DDL of its body

**Found by** an independent tester (a model).

**How it shows.** The catalog query of a PL/pgSQL FOR loop sees the DDL of the loop's body, so a migration skips or repeats objects.

**Cause,** as read in the code. `systemScan.open` in `internal/sql/exec/scan.go` computes its rows from the session's current catalog whenever it is opened, and not from the catalog at the
start of the statement. `parseForHeader` in `internal/sql/plpgsql/control.go` streams the query between runs of the body.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/sql/loop_query_sees_later_ddl.
