# Two schema changes succeed where PostgreSQL refuses them

**Found by** an independent tester (a model) of the clients, as leads.

**How it shows.** An identity column can have a domain as its type (PostgreSQL: `22023`). `TRUNCATE` succeeds with pending deferred checks (PostgreSQL: `55006`).

**Cause.** `checkIdentityType` tests the base type, and `TRUNCATE` does not read the deferred checks.

**Fix.** `TRUNCATE` refuses a table with a pending trigger or foreign key check. Pending key checks do not count, because PostgreSQL has them only after a conflict.
`CREATE TABLE`, `ADD COLUMN` and `ALTER COLUMN TYPE` refuse the domain.

**Attempt, undone.** Refusing the domain everywhere would also refuse the dump of an existing table. `pg_dump` writes `ALTER COLUMN ... ADD GENERATED`, so only that form still accepts it.

**Tests.** `TestSQL/ddl/pending_events`, `TestSQL/ddl/identity_domains` and test/bugs/sql/ddl_accepts_more_than_postgres.
