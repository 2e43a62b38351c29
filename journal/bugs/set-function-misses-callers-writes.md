# A set function missed the rows that its caller had inserted

**Found by** an independent tester (a model) of views.

**How it showed.** In `INSERT INTO t SELECT f()`, each row of the volatile SQL function `f` counted the rows of `t` in a subquery. PostgreSQL
stored 0, 1 and 2, and baltradb three zeros.

**Cause.** The first guess, that PostgreSQL takes a snapshot for each row, was wrong. The function keeps one snapshot, whose command ID is above its
caller's. So it sees all that the caller writes, at any time, but nothing that a trigger or another function writes after its start. A savepoint
is a position in the write buffer, and cannot select such a set.

**Fix.** `0A000`, when the function or a `STABLE` function below it starts a scan of a table that the caller has written since the function's
first row. The statement then has no effect. A scan in progress and the inner input of a hash join continue: what PostgreSQL's show depends on its
plan and its pages. Advancing the savepoint was rejected, because it would show the writes of triggers, and let a scan read its own output.

The first version checked only scans, and missed the subqueries that the planner answers from a buffer.

An independent tester (a model) of the fixes showed that the second missed `MERGE`, and `NOT EXISTS` over an index. Both read their input ahead in batches, so the function had
computed every row before the first write. Such a batch now has one row, and `EXISTS` remembers no match across a write. A scan or a join repeats its reads with and without
the writes, and gives `0A000` if the two differ. So a function that filters distinct values by `NOT EXISTS` keeps working. Comparing single replies, and checking only joins in this way,
refused large lookups and an `UPDATE ... FROM` that had been correct.

**Cost.** The statement is also refused if the new rows would have failed the scan's filter, or if PostgreSQL would have hashed the table before the first write.
A `MERGE` over such a function locks row by row, and a join on the written table in the function takes three reads for each outer row.

**Tests.** `TestSetFunctionNeverMissesWritesBehindABatch`, `TestSetFunctionReadsRowsThatItsCallerHasNotWritten`, `TestSetFunctionNeverMissesWritesOfItsCaller`. The last replaces the script sql/set_function_misses_callers_inserts, which expected PostgreSQL's rows.

Two regressions of this fix have their own entries: [unread columns](set-function-refused-for-unread-column.md) and [unread rows](set-function-check-reads-whole-range.md).
