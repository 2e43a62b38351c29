# Catalogs were charged to no account

**Found by** a model's review of [an earlier fix](idle-sessions-keep-old-catalogs.md). Read-only blocks that each began after a change of a schema of 7 MB
took a query node of 512 MiB to 571 MiB, where the script stops. Many databases with one such schema each had no bound either. And a node of 1 GiB
loaded that schema again at each login, at the database's expense.

**Cause.** Only the caches weighed catalogs, so one that was in use counted nowhere. The weight was twelve times the stored bytes, which excluded that schema from the cache of idle databases.

| Objects | Heap divided by stored bytes | Old estimate divided by heap | New |
| --- | --- | --- | --- |
| Long function bodies | 1.05 | 11 | 2.0 |
| Tables of 13 columns | 13 | 1.05 | 1.2 |
| Tables of 300 columns | 26 | 0.47 | 1.07 |

**Fix.** The decoder counts the elements that it allocates. Each session records the versions above 256 KiB that it retains. While a database is in use, the node's account
holds those and the latest, less 4 MiB, and a version that was derived on the node counts only with its edits. A load first reserves its memory as a statement does. The
reclaimer counts catalogs when it chooses the largest holder. When replaced versions exceed the database's limit, the sessions with the oldest end with `53200`.

**Rejected on paper.** Charging the database's own account: a schema within its limit can fill that on a small node, and then nothing could drop an object. Refusing a new version
while old ones are held: one idle session would stop its whole database. Charging catalogs under 4 MiB: thousands of databases can share one, and each may use that much anyway.

**Cost.** A session with a catalog above 256 KiB takes a mutex of its database twice per idle wait. A full node refuses a large catalog with `53000`.

**Tests.** `TestSessionsRetainBoundedVersionsOfLargeCatalog`, `TestLargeCatalogsYieldMemoryToNeighbors`, `TestCatalogSizeIsEstimatedForEachKindOfObject`,
`TestIdleTenantKeepsLargeRoutinesOnSmallNode`, test/bugs/containment/open_transaction_catalog_memory.
