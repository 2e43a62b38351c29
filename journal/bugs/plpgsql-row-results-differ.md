# PL/pgSQL mishandled the end of a result

**Found by** a comparison with PostgreSQL 17. Its sources were independent testers (models), PostgreSQL's regression files and the manual's lists of
differences; which one found this bug was not recorded.

**How it showed.** A PL/pgSQL `FOR` over no rows left the old value in its variable. `EXECUTE ... INTO` stopped after the first row.

**Cause.** The behavior was not implemented.

**Fix.** The variable becomes NULL. The statement runs to its end, and `ROW_COUNT` is PostgreSQL's.

**Tests.** `TestSQL/plpgsql/row_results`.
