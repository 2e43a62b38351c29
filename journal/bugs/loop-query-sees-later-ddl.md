# A loop's catalog query saw the DDL of its body

**Found by** an independent tester (a model).

**How it showed.** The catalog query of a PL/pgSQL FOR loop saw the DDL of the loop's body, so a migration skipped or repeated objects. So did a cursor, and a query whose function runs DDL.

**Cause.** `systemScan.open` computed its rows from the session's current catalog whenever it was opened.

**Fix.** It uses the catalog of its statement's start. The queries of a stable function inherit that of their caller, as they do its savepoint. Functions such as `pg_get_viewdef` use the current one, as in PostgreSQL.

**Cost.** An open cursor retains the catalog of its start.

**Tests.** `TestSQL/plpgsql/loop_snapshots` and sql/loop_query_sees_later_ddl.
