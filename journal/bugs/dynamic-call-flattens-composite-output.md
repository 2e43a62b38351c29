# A dynamic `CALL` flattens a composite output

**Found by** an independent tester (a model).

**How it showed.** `EXECUTE 'CALL p(NULL)' INTO` a record gave the fields of the procedure's only output parameter. PostgreSQL gives one column of the row type. 063643c6 has the bug too.

**Cause.** `compileQuery` planned the call in `FROM`, without the rule of `CompileCall` for that case. A static `CALL` depends on that plan.

Any `CALL` flattened an anonymous record in a polymorphic output in the same way, because that rule took it for several outputs.

**Fix.** The rule counts the output parameters (`compileOutputs`), and `EXECUTE` and loops share it. A static `CALL` keeps its plan.

**Cost.** `EXECUTE 'CALL ...' INTO` a variable of that row type now fails, as in PostgreSQL.

**Tests.** `TestSQL/plpgsql/composite_outputs`, test/bugs/sql/dynamic_call_flattens_composite_output and call_flattens_anonymous_record_output.

## Open

An independent tester (a model) of SQL saw two more differences, also on 063643c6. The suspected cause of both is that the call is planned in `FROM`. No fix was attempted.

| Expected failure in test/bugs/sql | Symptom |
| --- | --- |
| call_turns_null_composite_output_into_row | A static `CALL` in PL/pgSQL assigns a row of nulls if the only output is a null composite. |
| call_rejects_only_output_of_type_record | `CALL` gives `42601` if the only output parameter has the type `record`. |
