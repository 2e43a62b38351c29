# A block that has called a routine depends on the columns of every table

**Found by** an independent tester (a model) of blocks. This is open; no fix was built.

**How it shows.** A block that only reads calls a PL/pgSQL function. Another session changes a row that it has read, and alters or drops an unrelated table. The block's `SELECT now()` gets `40001`, as in b8828e1.
So does the `COMMIT` of a held cursor with `nextval`, which b8828e1 commits.

**Cause.** A routine's variables can have any row type, so `RecordRoutineCall` counts all of them as used. The block then cannot ignore the DDL, and its replay meets the changed row. A fix must list the row types that each routine resolves.

**Test.** The expected failure test/bugs/clients/function_caller_fails_after_unrelated_ddl.
