# Three regressions of small SQL fixes

**Found by** an independent tester (a model) of recent changes. All three are right in b8828e1.

| Symptom | Cause | Fix | Test in test/bugs/sql |
| --- | --- | --- | --- |
| `SET (a, b) = (SELECT ... f(t.id))` called a `STABLE` function for each column, and could store values that disagree. | Such a subquery now runs on every evaluation, but only a volatile one stored its row. | Both store it. | stable_row_subquery_runs_per_column |
| `SET q = coalesce(..., q)` failed a `NOT VALID` domain check, and a column of another domain passed it. | Only columns were exempt, whatever their domain. | Every value of the column's own domain is, unless it is converted or has a part assigned. | domain_expression_is_checked_again |
| `ORDER BY GROUPING('a' \|\| 'b')` gave `42803`, and a window over that key gave wrong ranks. | The key got an identity that only literals could find. | `GROUPING` finds every constant. A key that a window names gets none. | foldable_grouping_key_is_refused |

**Not changed.** A correlated subquery can reuse the result of a `STABLE` function inside a view, a `WITH` query or a nested subquery for equal
outer values. A function that is stable gives the same result. Repeating the call would need the start counters of volatile queries, which
prevent the conversion of `EXISTS` into a join.
