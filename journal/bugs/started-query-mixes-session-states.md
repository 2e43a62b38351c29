# A started query mixes the session's earlier and later state

**Found by** an independent tester (a model) of the [fixes of cursors](definer-cursor-runs-as-owner.md).

**How it shows.** The role or a setting changes between two rows of a cursor or a `FOR` loop. The causes were read in the code, and each case is an expected failure in test/bugs/sql.

| Case | Result | Cause | In 063643c6 |
| --- | --- | --- | --- |
| cursor_over_sql_function_keeps_role | The rows that a policy shows to the previous role | An inlinable function's result is buffered at the first `FETCH`, and no watch covers it. | Yes |
| cursor_loses_rows_after_setting_change, for_loop_loses_rows_after_setting_change | The rows of neither tenant, with no error | Storage tests the first value of a stable filter, and the query node the current one. | Yes; a routine's cursor returned the first tenant's rows |
| sorted_routine_cursor_reevaluates_select_list | Later rows use the time zone that the loop has set | The select list is above the sort, and below it in PostgreSQL. | No |
| cursor_ignores_implicit_setting_reads | Text in an earlier `IntervalStyle`, precision or path | The watch records only named reads, the time zone and catalog functions. | Yes |
| routine_cursor_keeps_state_of_open | A cursor over a `DELETE` uses the settings of `OPEN` | Its rows are computed at `OPEN`. | Yes |
| catalog_cursor_loop_refuses_role_and_ddl | `0A000`, although the rows do not depend on the role | Every catalog function counts as a read of the identity, and DDL rules out the second execution. | No |

**Open.** No fix has been tried. The two regressions come from fixes that ended rows under a wrong role, which was worse, so those stay.

**Leads without a case.** A join over a table with a policy can keep the previous tenant's rows. A write cursor that is never fetched still executes. A `FOR` loop with `COMMIT` ignores its body's local setting. `has_table_privilege` stays stale after `REVOKE`.
