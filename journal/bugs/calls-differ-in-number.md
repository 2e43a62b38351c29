# Volatile calls run another number of times than in PostgreSQL

**Found by** the model that fixed it, from the manual's lists of differences and a comparison with PostgreSQL 17. These are open; no fix was built.

| Case in test/bugs/sql | Difference | Why it stays |
| --- | --- | --- |
| select_list_omits_last_evaluation | PostgreSQL evaluates a select list once more when its set-returning function ends, and discards the row. | Copying that would give programs for b8828e1 an additional call with its writes. |
| failed_insert_skips_more_sequence_values | A failed multi-row insert has taken the sequence values of its later rows. | A value for each row would take a round trip for each row. |
| routine_cursor_calls_functions_at_open | In a routine that can commit, a cursor calls its volatile functions for all rows at `OPEN`. | Its rows must outlive the transaction. |
