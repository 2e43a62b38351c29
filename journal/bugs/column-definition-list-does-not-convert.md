# A column definition list did not convert a result

**Found by** a comparison with PostgreSQL 17. Its sources were independent testers (models), PostgreSQL's regression files and the manual's lists of
differences; which one found this bug was not recorded.

**How it showed.** A column definition list did not convert the result of an SQL function.

**Cause.** The behavior was not implemented.

**Fix.** It applies assignment casts.

**Tests.** `TestSQL/query/set_functions`.
