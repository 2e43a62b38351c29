# A join alias gave a row of NULLs

**Found by** a comparison with PostgreSQL 17. Its sources were independent testers (models), PostgreSQL's regression files and the manual's lists of
differences; which one found this bug was not recorded.

**How it showed.** A join alias on the nullable side of an outer join gave a row of NULLs.

**Cause.** A join has no register for its whole row.

**Fix.** The statement gives `0A000`.

**Tests.** `TestStatementsWhoseResultWouldDifferAreRefused`.
