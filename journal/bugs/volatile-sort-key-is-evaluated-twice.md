# A volatile sort key was evaluated twice

**Found by** a comparison with PostgreSQL 17. Its sources were independent testers (models), PostgreSQL's regression files and the manual's lists of
differences; which one found this bug was not recorded.

**How it showed.** `SELECT nextval('s'), nextval('s') ORDER BY 1` took two values. `WITH TIES` compared new values of a volatile sort key.

**Cause.** Each occurrence was evaluated.

**Fix.** The select list and `WITH TIES` read the key's register. Equal columns in a view of an earlier release stay independent, because its text omits a
repeated key.

**Tests.** `TestSQL/query/volatile_sort_keys`.
