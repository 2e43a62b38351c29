# The budget refused a pool's reset of a connection

**Found by** an independent tester (a model) of the clients.

**How it showed.** In a database over its budget, `SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL`, which asyncpg sends at each release, got `53400`.

**Cause.** `RESET` and `UNLISTEN` were not exempt. Each statement after the unlock query also repeated its refused check of the database.

**Fix.** Both are exempt, and these statements ignore a refused check that leaves no write unverified, as an unlock query does. A long run of them is paced.

**Cost.** None.

**Tests.** `TestPoolResetIsNeverThrottled` and test/bugs/clients/pool_reset_gets_53400.
