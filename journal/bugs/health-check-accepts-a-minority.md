# A query node on the minority's side stayed healthy

**Found by** an independent tester (a model) of the clients.

**How it showed.** One query node and one of three storage nodes were cut off from the rest. HAProxy kept that query node, and 30 s later 9 to 12 of 30 logins failed.

**Cause.** `checkHealth` accepted an answer of any storage node.

**Fix.** Every 2 s a query node asks storage nodes for their view of the members, until one sees a live majority of some range of databases. `/healthz` fails after 10 s in which none does.
Requiring a majority of all storage nodes was rejected: it would remove every query node when each side of a partition still serves some ranges.

**Cost.** One more request per query node every 2 s.

**Regression,** from an independent tester (a model) of the clients. If no range had a majority, every query node failed its check, and HAProxy's clients got a closed connection or an HTML page in place of `57P03`.
While no node is healthy, HAProxy now chooses any that answers its check (`TestLoadBalancerReturnsErrorsIfNoNodeIsHealthy`, test/bugs/clients/haproxy_hides_lost_majority). Another load balancer needs such a rule of its own.

**What remains.** A query node stays healthy if its side serves even one range, or if its cached routes do not cover all databases.

**Tests.** `TestQuorumIsLostOnlyIfEveryRangeIsKnownToLackIt` and test/bugs/clients/haproxy_keeps_minority_query_node.

[A health check that follows requests](../stable-overload.md#health) has since replaced the mechanism that `TestQuorumIsLostOnlyIfEveryRangeIsKnownToLackIt` tested, so that test no longer exists.
