# The drain of a dead node exits with 1

**Found by** an independent tester (a model).

**How it shows.** `node drain` of a dead node fails at the moment of its success, if the other storage nodes have restarted since its death.

**Cause,** as read in the code. Restarted nodes do not have the dead one in their gossip, so `Client.ListNodes` in `internal/control/nodes.go` lists it only while a range names it.
`drainNodeCommand.Run` in `cmd/baltradb/cluster.go` treats its absence as an error.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/operations/drain_of_dead_node_exits_with_1.
