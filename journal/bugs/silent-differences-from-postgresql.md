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

Of 20,000 random patterns with back references, 166 differed before. Of 40,000, 7,482 are now refused and 3 differ. Those three
repeat a group that can match only the empty string, as in `((){1,1}?)?`.

## Not fixed

- **`ts_rank` of a query that has one lexeme both with and without `:*`.** PostgreSQL keeps whichever operand its sort puts first.
  20,000 random ranks with up to four operands agree. From seven operands on, its sort is unstable, so either result is valid. A refusal
  would fail the search boxes that append `:*` to the last word.
- **`txid_current()`** is the start time in microseconds and 12 bits of the process ID. Two transactions that start in the same microsecond
  have a chance of 1 in 4,096 to share it. A counter needs a new stored sequence, which read-only transactions would have to write. A refusal
  would break audit triggers that work today.
