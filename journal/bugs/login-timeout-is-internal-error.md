# A login that storage never answered got `XX000`

**Found by** an independent tester (a model) of clients' histories, once, while ranges were unavailable.

**Cause.** The login's deadline had no cause, so the client got the context's own error.

**Fix.** The cause is `57P03`.

**Cost.** None.

**Tests.** None, since the deadline is a fixed 30 s.
