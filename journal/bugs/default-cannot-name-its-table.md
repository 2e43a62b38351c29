# A default could not name its own table

**Found by** an independent tester (a model) of applications.

**How it showed.** `CREATE TABLE event (source regclass DEFAULT 'event')` gave `42P01`. PostgreSQL accepts it.

**Cause.** Defaults were bound before the table was in the catalog.

**Fix.** They are bound after all columns, at the cost of one more edit of the catalog.

**Tests.** `TestSQL/ddl/self_referencing_default` and test/bugs/sql/rare_statements_are_refused.
