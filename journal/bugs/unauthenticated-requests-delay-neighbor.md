# HTTP requests without credentials delayed neighbors

**Found by** an independent tester (a model).

**How it showed.** 32 keep-alive connections repeated `OPTIONS /sql` with 50 kB of headers. A neighbor's median read rose from 0.5 to over 600 ms.

**Cause.** Only new connections and logins were paced. `net/http` answered any further request at once, outside every budget.

**Fix.** After the response to a request that has neither authenticated nor queued for a login, the connection waits for a turn in the queue of logins. The response is not delayed, so health checks are not. The cost is that wait before the next request of such a connection.

A third tester showed that this missed the connections which leave `net/http` after a successful query. A `POST /sql` without valid credentials now waits for its turn before the response.

**Test.** `TestKeepAliveRequestWithoutCredentialsWaitsAsALogin` in internal/sqlhttp, test/bugs/containment/unauthenticated_requests_after_query_delay_neighbor, `TestRequestWithoutCredentialsDelaysTheNextOne` in internal/ingress, and test/bugs/containment/unauthenticated_http_requests_delay_neighbor.
