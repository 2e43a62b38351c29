# Each node judged the backup store alone

**Found by** independent testers (models) of the backup. After the store was emptied, nodes with only idle databases uploaded nothing and reported no lag.
A node that started without its mount wrote to the local disk, so an acknowledged snapshot and a tombstone were lost. A node that could not reach the store kept its
leaderships, and their backup stopped.

**Cause.** A node read the store's identity only when it had work, and took any empty store for an emptied one. Placement did not know the uploader's state.

**Fix.**

- Every storage node reads the identity every 4 s.
- A node uses a new identity only once most of the four oldest other storage nodes see it too. It reads the identity again after each write, before it records that.
- A tombstone needs a confirmation of the last second, since the other nodes may have changed to another store.
- A node whose rounds have failed for 2 s asks the same nodes to write to their store. If they can, it counts as degraded and hands over its leaderships. It keeps its replicas,
  so that a rolling change of `--backup-url` moves no data. A majority of such nodes keeps its leaderships, which would overload the others.

A tester of this fix found two more cases. A store that returned after a deletion had gone to an empty mount point lacked the tombstone, so each deleted ID now records its store, and is uploaded again to another.
An outdated copy of the store had the identity, so each node now saves the name of its last object, and replaces the identity if that is missing.

An identity in the system range was rejected: it cannot tell a deliberate change of the store from one node's mistake, and uploads would depend on that range.

**Cost.** Two requests per node every 4 s while idle, a [synced write of a file](uploads-flush-the-engine.md) per upload, and one more request per shared object and tombstone. A silent link takes 10 s to detect, which adds to the lag.

**Tests.** internal/backup/store_identity_test.go and `TestNodeWithoutTheBackupStoreLosesOnlyItsLeaderships`. In test/bugs: backup/emptied_store_misses_idle_databases,
backup/unmounted_directory_loses_snapshot and backup/one_node_without_store_stops_backup.

Two cases remained: [a mount point that all nodes see](mount-point-hides-snapshots.md), and [a copy that lacks an earlier object](store-copy-lacks-an-earlier-object.md).
