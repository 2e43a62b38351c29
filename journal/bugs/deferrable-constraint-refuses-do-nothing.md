# A deferrable constraint refused `ON CONFLICT DO NOTHING`

**Found by** an independent tester (a model) of applications.

**How it showed.** `ON CONFLICT DO NOTHING` without a target, beside a deferrable constraint, gave `55000`. PostgreSQL accepts it.

**Cause.** The binder checked all arbiters.

**Fix.** As in PostgreSQL, a row that conflicts on an older index is skipped, and any other gives the error.

**Tests.** `TestSQL/dml/conflict_inference` and test/bugs/sql/rare_statements_are_refused.
