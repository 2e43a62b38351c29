# `right` differed for the smallest integer

**Found by** a comparison with PostgreSQL 17. Its sources were independent testers (models), PostgreSQL's regression files and the manual's lists of
differences; which one found this bug was not recorded.

**How it showed.** `right(text, -2147483648)` was empty.

**Cause.** PostgreSQL's negation overflows.

**Fix.** It gives PostgreSQL's result.

**Tests.** `TestSQL/query/expressions`.
