# A value of a domain was checked again

**Found by** an independent tester (a model) of recent changes. It was a regression of an earlier fix; b8828e1 is right.

**How it showed.** `SET q = coalesce(..., q)` failed a `NOT VALID` domain check, and a column of another domain passed it.

**Cause.** Only columns were exempt, whatever their domain.

**Fix.** Every value of the column's own domain is, unless it is converted or has a part assigned.

**Tests.** test/bugs/sql/domain_expression_is_checked_again.
