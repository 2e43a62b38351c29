# A routine that was bound before DDL was cached under the new catalog

**Found by** an independent tester (a model) of SQL results. A tester of transactions found the case of temporary functions.

**Symptom.** A transaction replaced a function or dropped a column, and then ran a call that it had bound earlier: a deferred
trigger or a cursor. From then on the query node ran the old body, or read `NEW` at the old positions, for every database with the
new catalog. A temporary function kept its `%ROWTYPE` after `ALTER TABLE`.

**Cause.** The cache key held the current catalog's hash and OIDs, but the program was built from the function and the row types
in the caller's plan. Temporary functions had a private cache that ignored the catalog.

**Fix.** A call looks up its function, its table and its polymorphic types by OID in the current catalog, so the key determines
the program. Row values of an earlier version of a type are converted by column ID on the way in and out. The private cache is
gone. The other caches of the SQL layer were read against the same rule: syntax trees, query shapes, plans, plan variants,
fragments, catalogs, printed expressions, domain checks and regular expressions. Only the domain checks broke it, after a panic.

**Cost.** None measured. A call has one catalog lookup, as before.

**Tests.** test/bugs/sql/stale-routine-cache, test/bugs/sql/stale-routine-other-database,
test/bugs/transactions/stale_temporary_function, `TestSQL/plpgsql/schema_changes`, `TestDeferredTriggerReceivesAlteredRow`
and `TestSuspendedCallPassesAlteredRow`.
