# A select list was not evaluated again when its set-returning function ended

**Found by** a model, from the manual's lists of differences and a comparison with PostgreSQL 17.

**How it showed.** `SELECT nextval('s'), generate_series(1, 2)` took two values for each input row. PostgreSQL takes three, and discards the last row.

**Cause.** PostgreSQL evaluates both in one plan node, which learns of the set's end only during another evaluation. Here the select list follows the function's scan.

**Fix.** The function's scan evaluates the volatile expressions of its stage once more at its end. The stage is the select list, or the keys of the `GROUP BY`, window or `ORDER BY` that has the call.
If a column nests the call in an expression, PostgreSQL evaluates the list in a later node, so nothing is repeated.

**Failed attempts.** The first version ignored nested calls, and the second the stages. Each added calls that PostgreSQL does not make.

**Cost.** A function beside a set-returning call runs once more for each input row than on b8828e1, with its writes, as in PostgreSQL.

**Documented difference.** The third version was compared with PostgreSQL 17 on about 90 further statements, and broke none that b8828e1 gets right. It did not correct these, because PostgreSQL evaluates in one node what several do here:

- The arguments of the call run before the columns to its left.
- The last evaluation omits the defaults of a single `VALUES` row, every column under [`DISTINCT ON` without `ORDER BY`](distinct-on-volatile-key-runs-twice.md), and the errors of expressions that are not volatile.
- `WITH TIES` omits the evaluation of the row that ends it.

**Tests.** `TestSQL/query/set_function_end`, test/bugs/sql/select_list_omits_last_evaluation, and set_function_neighbors_differ_in_calls, which asserts the documented result.
PostgreSQL leaves the order of evaluation undefined. An independent reviewer (a model) found no planner setting that changes its result for that case.
