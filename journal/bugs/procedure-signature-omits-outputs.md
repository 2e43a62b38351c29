# `DROP PROCEDURE` did not accept the types of output parameters

**Found by** an independent tester (a model) of the clients.

**How it showed.** `DROP PROCEDURE IF EXISTS get_total(int, int)` kept `get_total(int, OUT int)`. `ALTER`, `COMMENT` and the `ROUTINE` forms gave `42883`.

**Cause.** A signature was compared only with the input parameters.

**Fix.** After `PROCEDURE` or `ROUTINE`, a signature without modes is also compared with all parameters.

**Cost.** As in PostgreSQL, a signature that denotes two routines in the two readings gives `42725`, and needs a mode such as `IN`.

**Tests.** `TestSQL/ddl/procedure_signatures` and test/bugs/sql/drop_procedure_ignores_output_types.
