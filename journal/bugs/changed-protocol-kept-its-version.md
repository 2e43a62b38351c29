# Nodes of two protocols accepted each other

**Found by** an independent tester (a model) of the transaction fixes, before any release had it.

**How it showed.** With new storage nodes and a query node of b8828e1, `setval` was acknowledged and ignored.

**Cause.** Several fixes had changed the meaning of requests, and the protocol version was still 2.

**Fix.** The protocol version is 3, and the storage format too.

**Cost.** The upgrade needs a stop of all nodes.

**Tests.** test/bugs/transactions/rolling_upgrade_ignores_setval, `TestStoredDataDirectories`.
