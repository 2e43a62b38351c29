# A constant expression as a grouping key was refused

**Found by** an independent tester (a model) of recent changes. It was a regression of an earlier fix; b8828e1 is right.

**How it showed.** `ORDER BY GROUPING('a' || 'b')` gave `42803`, and a window over that key gave wrong ranks.

**Cause.** The key got an identity that only literals could find.

**Fix.** `GROUPING` finds every constant. A key that a window names gets none.

**Tests.** test/bugs/sql/foldable_grouping_key_is_refused.
