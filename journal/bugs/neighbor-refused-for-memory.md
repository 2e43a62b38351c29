# A neighbor was refused for another database's memory

**Found by** an independent tester (a model) of containment, in two ways. Four idle databases with `WITH HOLD` cursors filled a query node's account, and a
neighbor got `53000` for a table of 5 MB. And the watchdog ended a neighbor's long statement with `53200` while another database's short statements grew the heap.

**Cause.** A full account refused whoever asked last. The watchdog suspected every statement during which the heap had grown.

**Fix.** A database that holds at most half of its limit may overdraw the node's account by an eighth. The database that holds the most then gives up the
excess, largest session first: a running statement gets `53000`, and an idle session is closed with it.

Go cannot attribute memory to a goroutine. Beside other databases, the watchdog therefore ends a statement that meters itself only when the live heap
reaches 85% of its limit instead of 55%, and with `53000`, which blames no database.

The first version ignored sessions under 64 KiB. A tester (a model) showed that it then closed the smallest holder's connection beside large pools.

Shares that shrink as the account fills were rejected on paper: five holders would still leave a neighbor 16 MiB, and nothing would ever return their memory.

**Cost.** A session within its database's limit can be closed, but only on a full node.

**Tests.** `TestLargestHolderYieldsMemoryToNeighbor`, `TestOnlyLightTenantsOverdrawTheNode`, `TestHeapGrowthIsNotBlamedOnLongStatementBesideOthers`,
test/bugs/containment/neighbor_refused_for_memory, reclaim_closes_small_holder and watchdog_ends_wrong_statement.
