# Stale gossip let a returning node delete the only copy of a range

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A node was down while a range split and moved. A right side lost all three replicas, and the node started at once. It deleted its unsplit replica, and `range recover` got 409.

**Cause.** `lacksMajority` counted each node that gossip listed as live, unless it was a peer of the store. Gossip lists a lost node as live for many seconds.

**Fix.** The node asks the members of each newer route for their replicas. Only a voter that has answered with a newer replica of that range counts, and only until the next check, 2 s later.
That also covers a route whose nodes run but no longer hold the range. Without a directory, the check uses the cached routes.

**Cost.** While it has an obsolete replica, a node makes one call to each node of the newer ranges every 2 s. A silent host delays that check by 2 s. A node that cannot reach their majority keeps the
replica, and takes no learner in its span.

**Limit.** A range that is lost after its majority has answered has no survivor on that node.

**Tests.** `TestLostNodeThatGossipListsAsLiveIsNoMajority`, test/bugs/replication/stale_gossip_removes_only_copy.
