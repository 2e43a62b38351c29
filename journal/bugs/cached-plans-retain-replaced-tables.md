# Cached plans retained replaced tables

**Found by** an independent tester (a model).

**How it showed.** Cached plans kept the table definitions of replaced schemas, and took a query node past its `--memory`.

**Cause.** A plan's size omits the catalog objects that it refers to. That also held for the last plan of an idle session, for plans of a rolled back change, and for the cache of probed variants, which had no quota.

**Fix.** A database's quota records the catalogs of its plans. Those other than the latest may take a further quarter of the quota, beyond which their plans are evicted. All its plans leave with the database's state. Variants have such a quota too, and an idle session refers only weakly to a plan of a large catalog. Adding the objects to each plan's size was rejected, because it would keep the plans of large schemas out of the cache.

**Cost.** A transaction on a replaced large schema, and a database that has left the node's memory, plan again. A database keeps 4 MiB of variants, of up to 1 MiB each.

**Tests.** `TestPlansDoNotRetainReplacedCatalogs`, `TestValuesOfOldDependenciesAreEvicted`, "retained plans" in test/containment, and containment/cached_plans_retain_replaced_tables.
