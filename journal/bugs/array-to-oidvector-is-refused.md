# An array could not be cast to `oidvector`

**Found by** an independent tester (a model) of the clients.

**How it showed.** `ARRAY[x]::oidvector`, which Active Record sends for a uniqueness validation that ignores case, gave `42846`. PostgreSQL accepts it.

**Cause.** No array had that cast.

**Fix.** The constructor has it. Its first version had [other subscripts](vector-constructor-starts-at-zero.md).

**Tests.** `TestSQL/types/vector_constructor`.
