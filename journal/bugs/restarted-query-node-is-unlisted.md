# A query node that restarts without the system range is unlisted

**Found by** an independent tester (a model).

**How it shows.** A query node that restarts while the system range is down serves sessions that other query nodes cannot see, cancel or terminate.

**Cause,** as read in the code. `AnnounceQueryNode` (`internal/control/client.go`) announces a node only once it has a new node ID, which the system range allocates. `listPeers`
(`internal/querynode/node.go`) therefore lacks it for the whole outage.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/clients/restarted_query_node_is_unlisted.
