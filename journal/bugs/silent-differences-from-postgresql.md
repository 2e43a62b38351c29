# Small silent differences from PostgreSQL

**Found by** independent testers (models) of SQL results and of the clients, a rerun of PostgreSQL's regression files, and the
manual's own lists of differences.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| `ctid` kept its value after an update, so `WHERE ctid = ...` missed a concurrent change. | It was the row's key. | It is the key and a digest of the row, so a query that uses it reads whole rows. | `TestSQL/query/expressions` |
| `FOR KEY SHARE` did not block an update of a unique column. | Only the key and the columns that were read were protected. | The scan reads the columns that a foreign key can reference. | `TestSQL/query/locking` |
| A check on a domain column accepted other rows after a type change. | The implicit cast to the base type was not printed. | An operator's operand prints it, as in PostgreSQL. | `TestSQL/ddl/alter_type` |
| `COPY ... WHERE` and a `BEFORE` trigger's `WHEN (NEW.* ...)` read NULL for a generated column. A view's default for one was ignored. A second `BEFORE UPDATE` trigger saw the value that the first had assigned. | Missing checks | PostgreSQL's errors, and NULL for each trigger | `TestSQL/dml/generated_columns` |
| `currval` beside an `INSERT` in `WITH` gave the last row's value. | The insert took its values in one batch. | It takes them row by row if a later part of the statement calls `currval` or `lastval`. | `TestSQL/query/volatility` |
| A column definition list did not convert the result of an SQL function. | Missing | Assignment casts | `TestSQL/query/set_functions` |
| A PL/pgSQL `FOR` over no rows left the old value in its variable. `EXECUTE ... INTO` stopped after the first row. | Missing | The variable becomes NULL. The statement runs to its end, and `ROW_COUNT` is PostgreSQL's. | `TestSQL/plpgsql/row_results` |
| `interval year DEFAULT '5'` stored zero. | The default was read without the column's modifier, as five seconds. | It is read with it. An existing default must be set again. | `TestSQL/ddl/alter_type` |
| `right(text, -2147483648)` was empty. | PostgreSQL's negation overflows. | The same result | `TestSQL/query/expressions` |
| A join alias on the nullable side of an outer join gave a row of NULLs. | A join has no register for its whole row. | `0A000` | `TestStatementsWhoseResultWouldDifferAreRefused` |
| `to_char` printed an integer that overflows under `V`. | PostgreSQL 17 wraps it around. | `0A000`, and `22003` for `bigint` | The same |
| Regular expressions matched where PostgreSQL finds no match. | Its matcher misses matches of a back reference in a group that must repeat, or to another alternative. | `0A000` for those two constructs | The same |
| `RELEASE`, or the end of an exception block, kept a `SET TRANSACTION READ ONLY` from inside. | Only a rollback restored the mode. | Both restore it. | `TestSQL/session/subtransaction_mode`, test/bugs/sql/release_keeps_read_only |
| A `FOR UPDATE` cursor returned rows that its transaction had changed since `DECLARE`. | Missing | Its plan skips them, at one lookup in the write buffer per row. | `TestSQL/session/locking_cursors`, test/bugs/sql/locking_cursor_returns_updated_row |
| A row trigger's transition table held all levels of a cascade. | The whole cascade ran before the first call. | With such a trigger the queue runs in order, and a call closes the table that it reads. | `TestSQL/dml/cascade_transitions`, test/bugs/sql/cascade_transition_tables |
| `txid_current()` could repeat. | It was the start time and 12 bits of the process ID, of which 10 are equal on one node. | The time part increases strictly on each node, and the bits are [leased](transaction-id-repeats-on-two-nodes.md). | `TestTransactionIDsAreUniqueWhateverTheClocksShow` |
| `ts_rank` differed for seven or more operands with one lexeme both with and without `:*`. | The first one after PostgreSQL's unstable sort counts. | The same sorting algorithm | test/bugs/sql/rank_of_repeated_prefix |
| A `SCROLL` cursor called its volatile functions at `DECLARE`. | It computed all rows at once. | In a block it computes them as it reaches them. | `TestSQL/session/volatile_cursors` |
| A routine's next transaction kept `READ ONLY`, and ignored `default_transaction_read_only`. A streaming cursor outlived its transaction. | The end of a routine's transaction reset neither. | Only `AND CHAIN` keeps the mode. The cursor is closed. | `TestSQL/plpgsql/transaction_mode` |
| An SQL function that returned a row with too many fields lost the last ones. | Missing check | `42804` | `TestSQL/query/suspended_set_functions` |
| A custom parameter was undefined after a rollback of its first `SET`, where PostgreSQL leaves it empty. | The rollback restored all settings. | It keeps the names. A re-execution does not. The first version passed them on to the next client of a hot row's owner. | `TestSQL/session/custom_settings_after_rollback`, test/bugs/sql/forwarded_update_sees_other_sessions_parameter |
| An update that assigned a column's own value again passed a `NOT VALID` domain check. | Only changed values were checked. | Assigned ones are too, unless they are a column of a domain type. The first version failed `SET a = a`. | `TestSQL/dml/domain_not_valid`, test/bugs/sql/unchanged_domain_value_is_checked |
| `to_char` printed `#` for a Roman numeral beyond the range of `integer`. | Missing check | `22003` | `TestSQL/query/roman_overflow` |
| A constant key of grouping sets turned equal constants into NULL. | Keys are matched by equality. | The key of a result column gets an identity of its own, unless `GROUPING` names the constant before `ORDER BY`. A constant inside an expression is never the key. | test/bugs/sql/constant_grouping_key_nulls_other_constants, `TestSQL/query/constant_grouping_keys`, test/bugs/sql/constant_grouping_key_replaces_equal_constants |
| Invalid UTF-8 in an HTTP body was stored as U+FFFD. | The JSON decoder substitutes it. | `22021` | `TestBadRequestsKeepSQLState` |
| `((){1,1}?)?` captured nothing. | PostgreSQL drops the preference of a `{1,1}` that ends a branch, if its group has none. | The same rule | test/bugs/sql/regex_repeats_empty_group |
| `COPY` skipped a header with invalid UTF-8, joined the halves of a character around `""`, and refused a header with an open quote. | It checked each field after decoding it, and split every header. | It checks each line, and then the fields with escapes. A skipped header is not split. | test/bugs/sql/rare_statements_give_other_results |
| `'5'::text::interval hour`, and such a PL/pgSQL value, gave 5 hours instead of none. A parameter of such a domain gave none instead of 5 hours. | Every conversion from text passed the modifier to the input function, and no parameter did. | Only literals, `COPY` and the parameters of a domain do. | `TestSQL/types/interval_modifier_input` |
| A transaction's second update of a row did not check a `NOT VALID` foreign key. | Only changed keys were checked. | A row that the transaction has written is checked. Updates of such a table are no longer sent as patches, which costs a round trip. A statement that fails this check in a hot row's batch runs again alone. | `TestSQL/dml/not_valid_foreign_key`, `TestBatchDoesNotRecheckNotValidForeignKey` |
| `SELECT nextval('s'), nextval('s') ORDER BY 1` took two values. `WITH TIES` compared new values of a volatile sort key. | Each occurrence was evaluated. | The select list and `WITH TIES` read the key's register. Equal columns in a view of an earlier release stay independent, because its text omits a repeated key. | `TestSQL/query/volatile_sort_keys` |
| `jsonb_object_agg_unique` reported a duplicate key before a later NULL key. | PostgreSQL checks a `jsonb` object's keys at its end. | The same order | `TestSQL/functions/unique_json_keys` |
| `to_char` printed `NaN` under `TH`. | Missing check | `22P02` | `TestSQL/functions/ordinal_of_nan` |
| A routine's write that matched no row passed in a read-only transaction. | Only the client's statement and each written key were checked. | The routine's statements are too. | `TestSQL/plpgsql/read_only_statements` |
| An aggregate over a correlated `WITH` query gave `42803`. | The outer columns of that query moved the aggregate to their level. | An aggregate that names no column stays at its level. | `TestSQL/query/aggregate_over_common_table` |

| Random inputs, compared with PostgreSQL 17 | Differed before | Differ now |
| --- | --- | --- |
| Patterns with back references | 166 of 20,000 | 3 of 40,000 before the `{1,1}` fix, with 7,482 refused |
| 30,000 patterns with nested and empty groups | 105 | 0 |
| 40,000 calls of six functions, with all kinds of patterns | Not run | 0, with 3,145 refused |
| 4,000 ranks with 3 to 90 operands | 1,275 | 0 |
| 300 self-referencing cascades with a row trigger's transition table | 198 | 2, in the order of the rows |

## Not copied

PostgreSQL 17 drops a constant from the keys of `DISTINCT` and `ORDER BY` even if a grouping set makes it NULL. It then omits distinct rows, and which ones
depends on its plan: the same key gave the constant in one query and NULL in another. That result cannot be copied. `DISTINCT ON` such a key gives `0A000`,
except in a stored view. `SELECT DISTINCT` and `ORDER BY` keep the result of the SQL standard, because released views that use them must restore from a dump.

`America/Havana` differs from PostgreSQL 17.10 in the winter of 2026 because the built-in zone rules are newer than that server's.
[Cursors](held-cursor-runs-at-declare.md) have their own entry.
