# `name.*` expands a parameter in place of a table

**Found by** an independent tester (a model).

**How it shows.** In a routine, "name.*" expands a row parameter or variable of that name, and not the table in FROM.

**Cause,** as read in the code. `Binder.expandStar` in `internal/sql/binder/column.go` expands the result of `findVariable` whenever that is a record, and discards the precedence, which
`bindColumnReference` honors.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/sql/star_expands_parameter_over_table.
