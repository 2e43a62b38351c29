# A request without its body escapes the limit on connections

**Found by** an independent tester (a model).

**How it shows.** A client without credentials holds any number of connections, without a timeout, by sending only the header of `POST /v1/x`. So does a valid login to `POST /sql` whose session fails to open.

**Cause.** A connection left the set of unauthenticated ones by its path, or before it had a session. `net/http` then waited for the unread body, with no deadline.

**Fix.** A connection leaves that set only once its admin token is checked or its session is open. Until then, every HTTP server gives a request and its response 30 s.

**Tests.** `TestStalledRequestTimesOut`, `TestOnlyATokenExemptsAConnectionFromEviction` and test/bugs/clients/stalled_body_escapes_connection_limit.
