# A cancel request misses a restarted query node

**Found by** an independent tester (a model).

**How it shows.** A cancel request that reaches another query node is silently dropped for up to 5 s after the session's node has started.

**Cause,** as read in the code. `handleCancelRequest` (`internal/pgwire/cancel.go`) uses a list of peers of up to `peerListLifetime`, and does not refresh it if no address matches the key.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/clients/cancel_misses_restarted_query_node.
