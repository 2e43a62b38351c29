# `DISTINCT ON` evaluated a volatile key twice

**Found by** the model that fixed it, in a comparison of call counts with PostgreSQL 17.

**How it showed.** `SELECT DISTINCT ON (nextval('s') % 2) i ... ORDER BY nextval('s') % 2, i` returned two rows of one group, and none of the other.

**Cause.** The sort and the comparison each evaluated a key that was no result column.

**Fix.** Such a key gets a register. No cost.

**Documented difference.** Without `ORDER BY`, a volatile result column runs only for the returned rows. PostgreSQL runs it for all rows, unless its planner finds every key constant and reads one row.
For two rows, it made one call under `WHERE g = 1`, and two under `WHERE g BETWEEN 1 AND 1`.

**Attempt, undone.** Volatile columns ran before the sort unless `WHERE` fixed every key. An independent tester (a model) of the SQL fixes showed that a writing function then ran 50 times, and in PostgreSQL once,
if a join or a view fixed the key. Of 1,011 generated statements, 45 that were right on b8828e1 differed.

**Tests.** `TestSQL/query/volatile_distinct_on`, test/bugs/sql/distinct_on_volatile_key_runs_twice and distinct_on_fixed_key_writes_for_discarded_rows, and distinct_on_omits_calls_of_discarded_rows, which asserts the documented result.
