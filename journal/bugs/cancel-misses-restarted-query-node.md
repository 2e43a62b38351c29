# A cancel request misses a restarted query node

**Found by** an independent tester (a model).

**How it showed.** A cancel request that reached another query node was silently dropped for up to 5 s after the session's node had started.

**Cause.** `handleCancelRequest` used a list of peers of up to that age, and did not refresh it if no address matched the key.

**Fix.** Such a request waits 500 ms, and then uses a list from after its arrival. The wait bounds the listings that unauthenticated requests can cause.

**Cost.** A request with an unknown key takes 500 ms, and a stream of them makes a node list its peers twice per second.

**Tests.** `TestCancelReachesANodeThatStartedAfterTheLastListing`; test/bugs/clients/cancel_misses_restarted_query_node.
