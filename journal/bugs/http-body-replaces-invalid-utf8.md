# Invalid UTF-8 in an HTTP body was replaced

**Found by** a comparison with PostgreSQL 17. Its sources were independent testers (models), PostgreSQL's regression files and the manual's lists of
differences; which one found this bug was not recorded.

**How it showed.** Invalid UTF-8 in an HTTP body was stored as U+FFFD.

**Cause.** The JSON decoder substitutes it.

**Fix.** The statement gives `22021`.

**Tests.** `TestBadRequestsKeepSQLState`.
