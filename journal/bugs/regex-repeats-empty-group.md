# A repeated empty group captured nothing

**Found by** a comparison with PostgreSQL 17. Its sources were independent testers (models), PostgreSQL's regression files and the manual's lists of
differences; which one found this bug was not recorded.

**How it showed.** `((){1,1}?)?` captured nothing.

**Cause.** PostgreSQL drops the preference of a `{1,1}` that ends a branch, if its group has none.

**Fix.** It follows PostgreSQL's rule.

**Random inputs.** 105 of 30,000 patterns with nested and empty groups differed from PostgreSQL 17, and none does now.

**Tests.** test/bugs/sql/regex_repeats_empty_group.
