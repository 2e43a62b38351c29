# An aggregate over a correlated `WITH` query was refused

**Found by** a comparison with PostgreSQL 17. Its sources were independent testers (models), PostgreSQL's regression files and the manual's lists of
differences; which one found this bug was not recorded.

**How it showed.** An aggregate over a correlated `WITH` query gave `42803`.

**Cause.** The outer columns of that query moved the aggregate to their level.

**Fix.** An aggregate that names no column stays at its level.

**Tests.** `TestSQL/query/aggregate_over_common_table`.
