# A generated column could be read before it was computed

**Found by** a comparison with PostgreSQL 17. Its sources were independent testers (models), PostgreSQL's regression files and the manual's lists of
differences; which one found this bug was not recorded.

**How it showed.** `COPY ... WHERE` and a `BEFORE` trigger's `WHEN (NEW.* ...)` read NULL for a generated column. A view's default for one was ignored. A second
`BEFORE UPDATE` trigger saw the value that the first had assigned.

**Cause.** The checks were missing.

**Fix.** The statement gives PostgreSQL's errors, and NULL for each trigger.

**Tests.** `TestSQL/dml/generated_columns`.
