# A loop's query saw the settings of its body

**Found by** an independent tester (a model).

**How it showed.** A PL/pgSQL FOR loop silently ended early if its body changed a setting that its query reads.

**Cause.** Only a volatile query was read in PostgreSQL's batches of 10 and 50 rows. A stable one was streamed, and read the setting again after each change.

**Fix.** Every query with a stable or user-defined call is read in those batches.

**Cost.** A loop that exits early computes the rest of its batch, as in PostgreSQL. A batch of a stable query also ends at 1 MiB, so that a loop over large rows still fits in the query memory.

**Tests.** `TestSQL/plpgsql/loop_snapshots`, `TestStableLoopOverLargeRowsFitsInTheQueryMemory` and sql/loop_filter_sees_setting_of_body.
