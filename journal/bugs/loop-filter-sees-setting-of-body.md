# A loop's query sees the settings of its body

**Found by** an independent tester (a model).

**How it shows.** A PL/pgSQL FOR loop silently ends early if its body changes a setting that its query reads.

**Cause,** as read in the code. `bodyParser.parseForHeader` in `internal/sql/plpgsql/control.go` applies PostgreSQL's batches of 10 and 50 rows (`visitBufferedRows`) only to a VOLATILE
query. It streams a STABLE one, whose `compileInvariant` in `internal/sql/exec/expression.go` reads the setting again after each change.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/sql/loop_filter_sees_setting_of_body.
