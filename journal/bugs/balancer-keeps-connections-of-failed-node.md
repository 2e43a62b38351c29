# HAProxy keeps the connections of a failed query node

**Found by** an independent tester (a model) of the clients.

**How it showed.** A query node was paused. New connections went elsewhere, but statements on 15 of 30 open ones got no answer. Those of an isolated node kept getting `57P03`.

**Cause.** deploy/haproxy.cfg closes no connection of a server that fails its check, and its timeouts are 24 hours.

**Open.** No fix was tried. `on-marked-down shutdown-sessions` would also cut the open transactions of a planned stop, and all connections of a node that misses two checks under load.

**Test.** test/bugs/clients/haproxy_keeps_paused_connections, expected to fail.
