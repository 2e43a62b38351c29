# A block that had called a routine depended on the columns of every table

**Found by** an independent tester (a model) of blocks.

**How it showed.** A block that only read called a PL/pgSQL function. Another session changed a row that it had read, and altered or dropped an unrelated table. The block's `SELECT now()` got `40001`, as in b8828e1.
So did the `COMMIT` of a held cursor with `nextval`, which b8828e1 commits.

**Cause.** A routine's variables can have any row type, so `RecordRoutineCall` counted all of them as used. The block then could not ignore the DDL, and its replay met the changed row.

**Fix.** A compiled routine lists the types of its variables and the relations that `%TYPE` names, and a call registers those and its signature's.

**Regression,** from an independent tester (a model) of the clients. A rename of such a relation now counted as a change, but did not wait for the block, whose `COMMIT` got `40001`. The use of a row type now takes a lock,
for which a change of the relation's name, schema or columns waits (`TestChangeOfARowTypeWaitsForItsUsers`, test/bugs/clients/table_rename_fails_commit_of_routine_caller).

**What remains.** A change of any table's columns still waits for the blocks that have called a routine.

**Tests.** `TestBlockWithoutLocksKeepsItsSnapshotOnlyForDefinitionsThatItHasUsed` and test/bugs/clients/function_caller_fails_after_unrelated_ddl.
