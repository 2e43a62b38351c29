# `to_char` differed for an overflow under `V`

**Found by** a comparison with PostgreSQL 17. Its sources were independent testers (models), PostgreSQL's regression files and the manual's lists of
differences; which one found this bug was not recorded.

**How it showed.** `to_char` printed an integer that overflows under `V`.

**Cause.** PostgreSQL 17 wraps it around.

**Fix.** The statement gives `0A000`, and `22003` for `bigint`.

**Tests.** `TestStatementsWhoseResultWouldDifferAreRefused`.
