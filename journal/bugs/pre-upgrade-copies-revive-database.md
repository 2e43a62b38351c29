# Copies from before the upgrade revived a deleted database

**Found by** an independent tester (a model) of the fixes.

**How it showed.** All storage nodes started on copies of their directories from b8828e1, and served a database whose tombstone was in the backup store.

**Cause.** A disk that the store contradicts never serves, and that is what keeps deletions in force. A directory that has never saved a disk version was
excused, so that a cluster can be upgraded again after a rollback. The excuse ignored the tombstones.

**Fix.** Such a node looks up the tombstone of each of its databases, as `range recover` does, before it serves. With one, it names the
database and stays out of service, until a peer that serves reports a longer log of that range. If there is none, `--accept-old-disk` and `range recover` repeat the
deletion, and an empty store keeps the database.

**A failed attempt,** found by an independent tester (a model). The first fix called every such disk old, although a replica that has only missed the deletion looks the same.
It also required the store's identity, as `range recover` does, and so waited without end after a rollback that had used another store.

**Rejected.** Repeating the deletion at the start. After a rollback the earlier release may have taken commits in that database for months, and only the
operator knows which of the two histories counts.

**Cost.** Two requests to the store per local database, once, at a start that the store contradicts. That start waits for them.

**Tests.** test/bugs/replication/{pre_upgrade_copies_revive_database,second_upgrade_refuses_lagging_node,second_upgrade_waits_for_store_identity}.

## Copies that lack only the last second

**Found by** the model that made the fix, in a search for other disks that are older than a tombstone. An idle cluster was copied, a database was deleted, and all nodes
were killed at once. The copies served that database in 3 of 3 runs.

**Cause.** A node saves its disk version once per second, so the store had the tombstone but no version that contradicted the copies.

**Fix.** Before a deletion is acknowledged, the live nodes of its home range save their current versions in the store. Those that committed it meet every majority, so no
set of older disks can serve that range while the store answers. Concurrent deletions share one save per node.

**Rejected.** Looking up the tombstones at every start. That takes two requests per database, and a follower that merely lags holds deleted databases too.

**Cost.** In three alternating runs with a directory store on a busy machine, the median `DELETE` took 12 to 18 ms in place of 6 to 8 ms, and 32 clients deleted 430 to 600 databases per second
in place of 630 to 880. On S3 it waits for one more GET and PUT.

The wait ended after 1 s, which was [a bug](deletion-ignores-unsaved-disk-versions.md).

**Test.** test/bugs/replication/copies_of_last_second_revive_database.
