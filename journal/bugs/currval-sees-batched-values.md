# `currval` saw a whole batch of values

**Found by** a comparison with PostgreSQL 17. Its sources were independent testers (models), PostgreSQL's regression files and the manual's lists of
differences; which one found this bug was not recorded.

**How it showed.** `currval` beside an `INSERT` in `WITH` gave the last row's value.

**Cause.** The insert took its values in one batch.

**Fix.** It takes them row by row if a later part of the statement calls `currval` or `lastval`.

**Tests.** `TestSQL/query/volatility`.
