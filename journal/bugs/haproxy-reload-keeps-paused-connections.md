# A reload of HAProxy keeps the connections to a paused node

**Found by** an independent tester (a model).

**How it shows.** After a reload of HAProxy, the connections from before it are never closed when their query node hangs, so their statements get no answer.

**Cause,** as read in the code. A stopping HAProxy process runs no health checks, so the task in `deploy/haproxy.lua` sees each server as UP for ever. `deploy/haproxy.cfg` has no
hard-stop-after, and its timeouts are 24 h.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/clients/haproxy_reload_keeps_paused_connections.
