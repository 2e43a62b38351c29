# A node joined the cluster of whichever address answered first

**Found by** an independent tester (a model) of the operator's tools. With one of three storage nodes on another cluster's data directory, a third of the query nodes joined that cluster.

**Cause.** The join addresses were tried in random order. Empty storage nodes and `init --show` did the same.

**Fix.** All addresses are asked at once. A majority of them decides, and a disagreement without one is an error. The first attempt still failed: the
connection to the wrong node, which was opened before the cluster was known, served route lookups. Setting the cluster's ID now closes such connections.

**Cost.** A start waits up to 1 s for silent addresses unless a majority has answered. If only the wrong node answers, it is still joined.

**Tests.** `TestJoinAddressesOfAnotherClusterNeedAMajorityAgainstThem`, test/bugs/operations/query_node_joins_other_cluster.
