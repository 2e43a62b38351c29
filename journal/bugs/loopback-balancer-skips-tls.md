# A load balancer on loopback lifted the requirement of TLS

**Found by** an independent tester (a model).

**How it showed.** A client of another host logged in without TLS through an HAProxy on the query node's machine.

**Cause.** `checkTransport` tested only the socket's peer address.

**Fix.** It also tests the source in the PROXY header. A header can only make the check stricter. A balancer that sends none still hides its clients.

**Test.** `TestProxyHeaderPrecedesStartup` in internal/pgwire, and test/bugs/clients/loopback_balancer_skips_tls.
