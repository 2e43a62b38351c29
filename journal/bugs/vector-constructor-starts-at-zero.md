# `ARRAY[...]::oidvector` started at subscript 0

**Found by** the model that fixed it, from the manual's lists of differences and a comparison with PostgreSQL 17.

**How it showed.** `(ARRAY[5, 6]::oidvector)[1]` gave 6, and PostgreSQL 5. An `int2vector` had the same fault.

**Cause.** The [cast](array-to-oidvector-is-refused.md) set the lower bound to 0, so that the result equaled the catalog's values.

**Fix.** It keeps the bound. The comparison and the key of an `oidvector` ignore it, so stored keys are unchanged. An empty array gives `42804`. No cost.

**Open.** The [order of `oidvector` values](oidvector-order-ignores-length.md) differs.

**Test.** `TestSQL/types/vector_bounds`.
