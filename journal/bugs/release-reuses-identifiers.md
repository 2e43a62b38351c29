# Identifiers that a release had reused or left unallocated

**Found by** an independent tester (a model) of the upgrade. The model that fixed it found the stale counters.

**Symptom.** Two tables had each other's rows, `db check` passed, and `DROP TABLE` of one emptied the other. After the upgrade, `CREATE TABLE` could replace
an existing table, and `TRUNCATE` could give a table the index ID of another.

**Cause.** Under [nested DDL](function-discards-unfinished-ddl.md), such as a `BEFORE TRUNCATE` trigger that truncates or creates a table, earlier releases allocated
an index ID twice, and stored the counters of the outer statement. The current code does neither, but it trusted such a catalog.

**Fix.**

- A drop omits an index ID that another table or sequence has. `TRUNCATE` or `DROP` of one object therefore separates the two, and leaves all keys to the other.
- `db check` names the objects that share an ID.
- Each schema change in a catalog of an earlier format first raises its counters above all OIDs and index IDs in use.

A search for shared IDs in each drop failed `TestDDLAllocationsDoNotGrowWithCatalog`, so the load of a catalog does it.

**Not recoverable.** Nothing records which table a row belongs to, so the upgrade cannot separate them. The owner must,
and [statements are refused](shared-index-id-mixes-rows.md) until then. Parts of two tables that a release gave one OID keep it.

**Cost.** One sort of the index IDs in each load of a catalog. One pass over an earlier format's catalog in each schema change, until its first new index ID.

**Tests.** test/bugs/operations/tables_of_release_share_index_id.

**A gap in the fix.** An independent tester (a model) showed that an index can have the ID of its own table's primary key, so `DROP INDEX` still deleted the rows
(test/bugs/operations/drop_index_with_id_of_its_table). No drop now reclaims an ID that was shared when the catalog was loaded, and `db check` counts each index.
The keys of such an ID can therefore stay on disk after its last owner is dropped.
