# Two schema changes succeed where PostgreSQL refuses them

**Found by** an independent tester (a model) of the clients, as leads.

**How it shows.** An identity column can have a domain as its type (PostgreSQL: `22023`). `TRUNCATE` succeeds with pending deferred checks (PostgreSQL: `55006`).

**Cause.** `checkIdentityType` tests the base type, and `TRUNCATE` does not read the deferred checks.

**Open.** The domain's constraint holds for generated values. A pending check of a foreign key runs at `COMMIT`, and gives `23503` even for a truncated row.

**Attempt, undone.** A refusal of the domain would also refuse the `CREATE TABLE` of an existing table's dump. No change of `TRUNCATE` was tried.

**Test.** The expected failure test/bugs/sql/ddl_accepts_more_than_postgres.
