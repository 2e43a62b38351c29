# A query node's health check never failed

**Found by** an independent tester (a model) of the clients.

**How it showed.** Behind HAProxy, a query node that had lost its network to storage kept its share of the clients, who got `57P03`. And a planned stop
dropped about one HTTP request without an answer, because the node closed idle connections that HAProxy was about to reuse.

**Cause.** `/healthz` gave 200 from the node's start until its exit.

**Fix.** It gives 503 after 15 s without an answer from any storage node, and from SIGTERM on. A node that is polled periodically serves for 3 s after
that signal, by which time the balancer has stopped using it.

**Cost.** Such a node takes 3 s longer to stop.

**Tests.** In test/bugs: clients/haproxy_keeps_isolated_query_node and clients/haproxy_query_node_stop_fails_requests.
