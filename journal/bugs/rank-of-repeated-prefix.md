# `ts_rank` differed for a repeated prefix

**Found by** a comparison with PostgreSQL 17. Its sources were independent testers (models), PostgreSQL's regression files and the manual's lists of
differences; which one found this bug was not recorded.

**How it showed.** `ts_rank` differed for seven or more operands with one lexeme both with and without `:*`.

**Cause.** The first one after PostgreSQL's unstable sort counts.

**Fix.** It uses PostgreSQL's sorting algorithm.

**Random inputs.** 1,275 of 4,000 ranks with 3 to 90 operands differed from PostgreSQL 17, and none does now.

**Tests.** test/bugs/sql/rank_of_repeated_prefix.
