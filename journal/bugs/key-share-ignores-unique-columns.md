# `FOR KEY SHARE` did not protect unique columns

**Found by** a comparison with PostgreSQL 17. Its sources were independent testers (models), PostgreSQL's regression files and the manual's lists of
differences; which one found this bug was not recorded.

**How it showed.** `FOR KEY SHARE` did not block an update of a unique column.

**Cause.** Only the key and the columns that were read were protected.

**Fix.** The scan reads the columns that a foreign key can reference.

**Tests.** `TestSQL/query/locking`.
