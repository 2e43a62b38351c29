# Idle sessions kept old versions of a large catalog

**Found by** a model's search for siblings of [uncharged session memory](retained-memory-not-charged.md). Connections that each logged in after a change of a schema
of 7 MB took a query node of 512 MiB to 564 MiB, where the script stops.

**Cause.** A session kept the catalog of its last statement. A version that is loaded from storage shares nothing with the one before it.

**Fix.** Between transactions, a session drops a catalog above 256 KiB, and takes the latest one with its next message.

Open transactions and sessions with temporary objects [needed another fix](catalogs-not-charged.md).

**Tests.** test/bugs/containment/idle_connection_catalog_memory. `TestSessionThatReleasedItsCatalogSeesTheLatest` guards the restoration.
