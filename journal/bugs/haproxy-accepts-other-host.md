# HAProxy accepted the certificate of another host

**Found by** an independent tester (a model).

**How it showed.** A server with the same authority's certificate for another name took a query node's address, and received `Neon-Connection-String` headers.

**Cause.** The backend had `ca-file` without `verifyhost`.

**Fix.** deploy/haproxy.cfg verifies the name `CERTIFICATE_NAME`.

**Test.** test/bugs/clients/haproxy_accepts_certificate_of_other_host.
