# Lost and unsurveyed nodes had no fence

**Found by** an independent tester (a model).

**How it showed.** Two nodes that `range recover` had declared lost started before the survivor, or resumed from a pause together with a query node. They returned a deleted database, and acknowledged an insert that was then lost.
A replica group that was cut off as a whole did so too, after a first fix that read the store only while a node with a shared range was down.
A new node that the survey had missed served a database that awaited its restore. `status` showed such databases as available.

**Cause.** Only running processes held the list of lost nodes, and only the listed survivors got the plan.

**Fix.** A node derives its fence from its durable record, in one function.

- From cluster version 6 on, the backup store has `rollbacks/lost/NODE/VERSION`. A node reads that before the store confirms its disk, every second while another storage node is down, and otherwise every 5 s. If it is listed, it answers no request,
  and its replicas count as suspended, so that a later recovery can still use them.
- After a pause of 3 s, a node redirects requests until the store, or failing that all its peers, have answered, for up to 2 s.
- A node whose settings name an unfinished plan that it lacks fences all databases, and fetches the plan.
- Replica reports, `status` and the served share count a fenced range as unavailable.

**Rejected.** A lease from the store: an outage of the store would stop the cluster. Setting the data directory aside on the store's word: the survivors may be lost too.

**Cost.** Each request reads the monotonic clock. A resumed node serves one round trip to the store later, or 2 s later if that is silent.
While a node is down that is not replaced, draining or lost, every other node lists one prefix of the store per second, for up to 24 h, and at other times once in 5 s.

**Limits.** A lost majority that reaches neither the store nor a process that knows of the recovery cannot tell its state from an ordinary outage of the third node. One that kept running is fenced within about a second.
A pause that stops the monotonic clock counts as that. A whole group that restarts while it is cut off, or stays so for 24 h, knows of no node that is down, and is fenced within about 5 s.

**Tests.** `TestLostNodesServeNothing`, `TestLostNodeThatMissesNoMemberServesNothing`, `TestOnlyAPossibleSurvivorCountsAsUnreachable` and `TestFenceFollowsTheRecoveryVersion`. In test/bugs: operations/lost_nodes_serve_before_survivor_starts, operations/resumed_lost_nodes_answer_paused_query_node,
operations/isolated_lost_group_keeps_serving, replication/unsurveyed_node_serves_during_recovery and operations/status_hides_databases_of_unfinished_recovery.
