# `range recover` deleted a database for another cluster's tombstone

**Found by** an independent tester (a model) of the backup. On b8828e1, a drill had restored a database and deleted its copy. After production's upgrade, `range recover` deleted the live database without a message.

**Cause.** A tombstone of storage format 2 names no cluster, and the survivor took each for its own. The check at a start after a rollback had the same lookup, and no other caller exists.

**Fix.** A replica applies its log in order. If its index has an extent of any database from over an hour after the tombstone, it would have applied its own cluster's deletion, so the tombstone is another's.
Without one, either answer can be wrong. The recovery is then refused before any effect, and the operator renames the object with a cluster's ID. A start waits for a peer in that case, as before, and deletes nothing.

**Rejected without an attempt.** Looking only at that database's changes would still delete an idle one. Counting the clusters in the store fails once the drill's directory is removed, as the manual advises.

**Cost.** Only with such a tombstone: one listing of `deleted/` for each, and one scan of the range's extent index. A range that has been idle since the drill needs a rename before its recovery.

**Tests.** `TestReplicaOutlastsOnlyATombstoneWithoutACluster`, `TestRecoveryIsRefusedForATombstoneWithoutACluster` and test/bugs/backup/recovery_applies_drill_tombstone. The refusal and both renames also ran once on real processes.
