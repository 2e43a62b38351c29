# A joined write skipped a row that its trigger had changed

**Found by** an independent tester (a model) of applications' SQL.

**How it showed.** A `BEFORE` trigger changed a later row of an `UPDATE ... FROM`. The statement committed without updating that row, where PostgreSQL gives `27000`.

**Cause.** A statement with a join or a write in `WITH` took every write since its start for its own, and passed over the row.

**Fix.** If such a statement runs user code, it records the rows that it changes itself. Any other written row gives `27000`, before its triggers can skip it.

**Rejected.** Telling the writers apart by savepoints. The buffer reports a row's latest write, and the first one decides.

**Cost.** 24 bytes of query memory for each row that such a statement changes.

**Tests.** `TestSQL/dml/triggered_changes` and `sql/joined_write_skips_trigger_changed_row`.
