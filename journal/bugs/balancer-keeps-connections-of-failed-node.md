# HAProxy kept the connections of a failed query node

**Found by** an independent tester (a model) of the clients.

**How it showed.** A query node was paused. New connections went elsewhere, but statements on 15 of 30 open ones got no answer. Those of an isolated node kept getting `57P03`.

**Cause.** deploy/haproxy.cfg closed no connection of a server that failed its check, and its timeouts are 24 hours.

**Fix.** deploy/haproxy.lua closes the connections of a node that has been down for 12 s, unless fewer than half of the nodes are up.
`on-marked-down shutdown-sessions` was rejected: it would also cut the open transactions of a planned stop, and all connections of a node that misses two checks under load.

**Cost.** HAProxy needs Lua and one more file.

**Tests.** test/bugs/clients/haproxy_keeps_paused_connections, and haproxy_closes_connections_of_slow_nodes for the connections that must stay open.
