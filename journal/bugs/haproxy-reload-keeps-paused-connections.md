# A reload of HAProxy kept the connections to a paused node

**Found by** an independent tester (a model).

**How it showed.** After a reload of HAProxy, the connections from before it were never closed when their query node hung, so their statements got no answer.

**Cause.** A stopping HAProxy process runs no health checks, so the task in `deploy/haproxy.lua` saw each server as UP for ever.

**Fix.** Once its process is stopping, the script requests `/healthz` of each node itself, every second. `hard-stop-after` would be simpler, but would fail statements on healthy nodes after every reload.

**Test.** test/bugs/clients/haproxy_reload_keeps_paused_connections, which CI omits because it waits in real time.
