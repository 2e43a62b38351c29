# A dynamic `CALL` flattens a composite output

**Found by** an independent tester (a model).

**How it shows.** `EXECUTE 'CALL p(NULL)' INTO` a record gives the fields of the procedure's only output parameter. PostgreSQL gives one column of the row type. 063643c6 has the bug too.

**Cause.** `compileQuery` plans the call in `FROM`, without the rule of `CompileCall` for that case. A static `CALL` depends on that plan.

**Open.** No fix has been tried.

Any `CALL` flattens an anonymous record in a polymorphic output in the same way.

**Tests.** The expected failures test/bugs/sql/dynamic_call_flattens_composite_output and call_flattens_anonymous_record_output.
