# A storm with forged PROXY headers outranked its neighbors

**Found by** an independent tester (a model), by reading.

**How it showed.** A storm with two thirds of all connections invented a source and a port for each. 20 of its neighbors' 27 key exchanges took over 2 s. Without the headers, at most a tenth did.

**Cause.** A rare value lowers a connection's [rank](../connection-admission.md), and any peer's header sets two of the four values.

**Fix.** With `--trusted-proxies`, the headers of other peers do not affect the rank. They still decide whether a client needs TLS.

**Tests.** `TestUntrustedOriginsDoNotOutrankNeighbors`, test/bugs/containment/forged_proxy_headers_outrank_trusted_proxy.

## Open

The default trusts every peer, because released deployments rely on their load balancer's header without a flag. The expected failure is test/bugs/containment/forged_proxy_headers_outrank_neighbors.

A forger looks like a load balancer with many clients, so no rank tells them apart. Ranking by the peer first was not built: a storm through a quiet load balancer would outrank all clients of a busy one.
