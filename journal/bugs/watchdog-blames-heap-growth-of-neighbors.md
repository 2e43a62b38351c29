# The watchdog blamed a statement for its neighbors' heap growth

**Found by** an independent tester (a model), after a failure of `TestSQL`.

**How it showed.** Eight databases migrated at once on a node of 256 MiB. Some got `53200`, although each migration fits its database's limit.

**Cause.** After 2 ms without a call to its meter, a statement was blamed for all growth of the unaccounted heap since its start, also beside other databases.

**Fix.** Beside other databases, such a statement ends only when the live heap exceeds 55% of its limit, and with `53000`, which blames no database.

**Cost.** Beside other databases, code that allocates outside its account can fill the heap to that level, and its error does not name its database's limit.

**Tests.** `TestHeapGrowthIsNotBlamedOnLongStatementBesideOthers` and `containment/watchdog_blames_heap_growth_of_neighbors`.
