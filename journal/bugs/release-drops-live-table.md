# A drop that b8828e1 had stored removed a live table

**Found by** an independent tester (a model) of the operator's tools, which saw it once.

**Symptom.** After the upgrade, a clone, a restored snapshot and `backup restore` had no rows of one table, including those written since.
The next new table had rows that nobody had inserted. The table itself lost all rows 10 minutes after the schema change.

**Cause.** b8828e1 [discarded the catalog](function-discards-unfinished-ddl.md) of a rewrite whose function changed a setting, but committed the
rest: the drop of the old index IDs, which the catalog still used, and the new rows, under IDs that it had not allocated. The current code
cannot commit that, but it trusted all three traces: the task that reclaims the drop, the drop in the backup's extents, and the counter of index IDs.
540daa6 hides the table's earlier rows at once.

**Fix.** A drop is checked against the catalog, by `catalog.SelectUnusedSpans`:

- A drop task of an earlier format counts for nothing until the home leader has removed the spans that the catalog uses or can allocate.
- A replay ignores such drops, by the catalog of the state that it rebuilds.
- A [base image precedes](upgrade-image-is-deferred.md) a database's first change after the upgrade, since b8828e1 may have omitted the table from the last one, or deleted its rows without a logged change.
- The first allocation of an index ID in a catalog of an earlier format skips the IDs that have keys. Those keys stay, unreachable.

Rejected: never reclaiming the drops of an earlier format, which keeps a large dropped table forever; and a new identity of the store, which uploads every idle database too.

**Not recoverable.** Rows that a release has already deleted do not return to the database. A state from before the first new base image has every
row that was committed, so it can have more than the database had then; rows that were inserted again can then leave stale index entries, which `REINDEX` removes.
A table that a release created on the leftover rows keeps them.

**Cost.** One base image for each database that changes after the upgrade from format 2, one read in its first `CREATE TABLE` or the like, a decoded catalog in each replay that has a drop,
and one byte in each usage record and drop task.

**Tests.** test/bugs/operations/discarded_ddl_of_release_loses_rows, and `TestDropOfEarlierFormatKeepsSpansThatTheCatalogUses`.

**Regression.** An independent tester (a model) showed that small commits did not wait for the mandatory image: a lost cluster lacked 24 s of them. A database from 1 MiB
that needs the image now counts as delaying its own backup (`TestCommitsWaitForTheImageOfAChainOfFormat2`). In the tester's script, with 120 MB at 32 Mbit/s, no commit
was lost after that, and one waited 22 s. A smaller database can still lag behind its neighbors' images.

**A lead that did not reproduce.** An idle database might keep a base image of b8828e1 that omits the table. But the check of the drop logs an empty change, which causes a new image.
On real processes, `backup restore` had no rows of the table before the upgrade, and all of them after 20 s of the upgraded cluster without a query.
