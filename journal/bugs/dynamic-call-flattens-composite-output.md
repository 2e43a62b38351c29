# A dynamic `CALL` flattens a composite output

**Found by** an independent tester (a model).

**How it showed.** `EXECUTE 'CALL p(NULL)' INTO` a record gave the fields of the procedure's only output parameter. PostgreSQL gives one column of the row type. 063643c6 has the bug too.

**Cause.** `compileQuery` planned the call in `FROM`, without the rule of `CompileCall` for that case. A static `CALL` depends on that plan.

Any `CALL` flattened an anonymous record in a polymorphic output in the same way, because that rule took it for several outputs.

**Fix.** A procedure with one output parameter has one column in `FROM` (`ReturnsSingleColumn`), for a client, `EXECUTE`, a loop and a static `CALL`.

**Cost.** `EXECUTE 'CALL ...' INTO` a variable of that row type now fails, as in PostgreSQL.

**Tests.** `TestSQL/plpgsql/composite_outputs`, test/bugs/sql/dynamic_call_flattens_composite_output and call_flattens_anonymous_record_output.

## A static `CALL`, and the type `record`

An independent tester (a model) of SQL saw two more results of that expansion, also on 063643c6. The first fix had kept it for a static `CALL`, and to resolve the procedure.

| Case in test/bugs/sql | Symptom |
| --- | --- |
| call_turns_null_composite_output_into_row | A static `CALL` in PL/pgSQL assigned a row of nulls if the only output was a null composite. |
| call_rejects_only_output_of_type_record | `CALL` gave `42601` if the only output parameter had the type `record`. |

An output of a type without fields gave `XX000`. A static `CALL` now assigns the column to its argument. `TestSQL/plpgsql/single_outputs` covers all three.

**Limits.** An SQL function can contain a `CALL` with outputs, where PostgreSQL gives `0A000`. Existing functions must keep working, so it still expands a single output there.
A variable of a domain is accepted as the argument for an output of its base type, where PostgreSQL gives `42601`.

That assignment lost a variable's domain over a composite type (test/bugs/sql/call_loses_domain_of_composite_output, a regression). Such a variable is assigned by fields again, unless the output is null.

## Open

`CALL p(NULL)` gives `23502` if the `OUT` parameter has a `NOT NULL` domain, also on 063643c6 (test/bugs/sql/call_rejects_null_for_output_of_not_null_domain).
`describeRoutine` makes each `OUT` parameter `INOUT`, so the placeholder is cast to the domain and checked. No fix was tried.
