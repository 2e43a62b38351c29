# A database named `pg_temp` lost its tables

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Each `CREATE TABLE` made a temporary table, which ended with its session. Databases named `pg_catalog` or `information_schema` got `42501`.

**Cause.** A database's name is also its user's, so `"$user"` in the default `search_path` named a system schema. PostgreSQL reserves role names that begin with `pg_`.

**Fix.** `"$user"` never names a system schema. The names stay valid, because existing databases can have them.

**Limit.** The tester also saw that the manual's move by `pg_dump` fails for the names `public`, `none` and `pg_*`, which PostgreSQL reserves for roles. That was not examined.

**Tests.** `TestDatabaseNamedAfterSystemSchemaCreatesTablesInPublic` and test/bugs/operations/database_named_pg_temp_loses_tables.
