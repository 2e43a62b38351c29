# `ctid` did not change with its row

**Found by** a comparison with PostgreSQL 17. Its sources were independent testers (models), PostgreSQL's regression files and the manual's lists of
differences; which one found this bug was not recorded.

**How it showed.** `ctid` kept its value after an update, so `WHERE ctid = ...` missed a concurrent change.

**Cause.** It was the row's key.

**Fix.** It is the key and a digest of the row, so a query that uses it reads whole rows.

**Tests.** `TestSQL/query/expressions`.
