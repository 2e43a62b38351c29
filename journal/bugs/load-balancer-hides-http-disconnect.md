# The load balancer hid an HTTP client's disconnect

**Found by** an independent tester (a model) of the clients.

**How it showed.** Behind deploy/haproxy.cfg, the statement of a `POST /sql` client that had disconnected kept running, and committed later.

**Cause.** HAProxy passes a client's close to the server only with `option abortonclose`.

**Fix.** The `defaults` section has that option, and the SQL backend turns it off. In the HTTP backend alone it had no effect
on HAProxy 2.6, also with HTTP/2, `http-server-close` or `timeout server-fin`.

**Cost.** None.

**Test.** test/bugs/clients/haproxy_hides_http_disconnect.
