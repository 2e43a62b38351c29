# A composite parameter hides a table's columns

**Found by** an independent tester (a model).

**How it showed.** A function with a RETURN or BEGIN ATOMIC body gives `42703` if a table or alias has the name of one of its composite parameters.

**Cause.** `Binder.findVariable` in `internal/sql/binder/column.go` calls `selectField`, which fails for a missing field before `bindColumnReference` has looked for a
column. `makeParameterResolver` in `internal/sql/deparse/body.go` does not test the field, unlike the resolver in `plpgsql/fragment.go`.

**Fix.** `makeParameterResolver` declines a name that is no field of the parameter.

**Tests.** `TestSQL/plpgsql/composite_parameter_names`, test/bugs/sql/composite_parameter_hides_table_columns.
