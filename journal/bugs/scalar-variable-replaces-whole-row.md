# A scalar variable replaced a table's row in `name.*`

**Found by** an independent tester (a model) of the clients.

**How it showed.** In PL/pgSQL, `to_json(customer.*)` returned the scalar variable `customer` under `#variable_conflict use_variable`, and gave `42702` by default. PostgreSQL uses the table.

**Cause.** `Binder.bindColumnReference` applied the variable's precedence to a reference with a star. Only the [expansion in a select list](star-expands-parameter-over-table.md) required a record.

**Fix.** A table takes precedence over a scalar variable in `name.*`. Without such a table, the name still denotes the variable, as in PostgreSQL's SQL functions.

**Tests.** `TestSQL/plpgsql/whole_row_beside_scalar`, test/bugs/sql/scalar_variable_replaces_whole_row.
