# An SQL function's row lost fields

**Found by** a comparison with PostgreSQL 17. Its sources were independent testers (models), PostgreSQL's regression files and the manual's lists of
differences; which one found this bug was not recorded.

**How it showed.** An SQL function that returned a row with too many fields lost the last ones.

**Cause.** The check was missing.

**Fix.** The statement gives `42804`.

**Tests.** `TestSQL/query/suspended_set_functions`.
