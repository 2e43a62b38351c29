# `name.*` expands a parameter in place of a table

**Found by** an independent tester (a model).

**How it showed.** In a routine, "name.*" expands a row parameter or variable of that name, and not the table in FROM.

**Cause.** `Binder.expandStar` in `internal/sql/binder/column.go` expands the result of `findVariable` whenever that is a record, and discards the precedence, which
`bindColumnReference` honors.

**Fix.** `Binder.findStarVariable` applies the precedence. An unquoted body is stored expanded, so one from an earlier release must be created again.

**Tests.** `TestSQL/plpgsql/star_precedence`, test/bugs/sql/star_expands_parameter_over_table.
