# The backup store as a replicated setting

## Problem

Each node took its store from its own `--backup-url`, and inferred from the flags of the four oldest others whether that was the cluster's. A second mechanism of
confirmation and lineage markers guessed whether a directory was an empty mount point, and a third looked for the node's last object to detect an outdated copy.
A review counted 18 bugs in them (inherited). Three were open: a rolling change that began with the newest nodes stopped the backup, one that omitted three nodes
let a restore exit with 0 and lack databases, and a deletion during a change had a tombstone in neither store. Even a correct change lost every snapshot until the operator had copied seven prefixes in order.

## Decision

The system range holds `{epoch, URL, store ID, window}`. `backup set-store` changes it, and the flags only initialize it.

**The store fences the nodes.** Each store that is written has a marker with the epoch and a nonce. A write counts only if that marker exists afterwards, and an object counts as absent only if it exists.
One check therefore covers an empty mount point, an emptied bucket, and a paused node with an old setting. It needs no clock, and no answer from any node.

**A change copies objects, not databases.** The store ID moves with the objects, so no index, chain or manifest changes, and snapshots and the restore window stay whole.

| Step | Writes go to | A restore accepts |
| --- | --- | --- |
| Mark the new store `incomplete`, have the live nodes check it, and start an epoch with both | Both | The former |
| Delete the previous epoch's marker, and copy every key | Both | The former |
| Record that the copy has ended, remove `incomplete`, and write `sealed` in the former | Both | The new one |
| Start an epoch with only the new store, and delete the former's marker | The new one | The new one |

A write that the previous epoch has confirmed precedes the deletion of its marker, so the listing finds it. A write that finds its epoch ended copies its own key. The leader of the system range runs the steps, and any leader can repeat them.

## Options

None of the rejected ones was built.

| Option | Why not |
| --- | --- |
| Upload a new image of each database, and then seal the former store | It loses the snapshots and the window. It remains as `--abandon-former`, for a store that is lost. |
| Wait until every node has acknowledged the epoch | A dead node would block the change, and query nodes have no durable membership. |
| Replace the manual copy by a command, without writes to both | The backup would stop for a listing of the whole store. |
| Refuse to start, or to upload, with a flag that differs | After a change, each restart with an outdated unit file would take a node or its backup down. The node logs an error, and `backup status` lists it. Only a start with `--accept-old-disk` uses no store then, since that operator wants the former one unchanged. |
| Detect that two URLs name one store | A copy looks the same until the next write. The operator says so with `--moved`, and a target that already has objects of the cluster is refused. |

## Wrong guesses

The epoch marker alone does not tell a directory from a copy that is mounted over it, so an unmount would have sent deletions to the original. The setting records the root's inode, and another inode starts an epoch.

The first marker had no nonce. Two nodes that initialize different directories would both have found epoch 1.

A copy gives tombstones of storage format 2 a new modification time, which is their only date. The copy therefore writes that date to `deletion-times/`.

An independent tester (a model) changed the store 36 times under load, with crashes, pauses, outages and concurrent commands, and found no loss that way. Directed cases showed these:

- The epoch marker does not replace [the look for the last object](bugs/outdated-copy-of-store-is-trusted.md), which is back.
- An absolute URL [ties a copied `dev` directory to its original](bugs/copied-dev-directory-uses-original-store.md).
- [Concurrent and successive commands](bugs/overlapping-store-changes-leave-wrong-markers.md) left wrong markers.
- A query node [decided at its start](bugs/query-node-without-store-confirms-deletion.md) whether the cluster had a store.
- An upgrade refused every empty store, although 808e25a9 started a backup in one. Only a missing mount loses data there, so the refusal now applies to the path in that release's node record.

## Cost and limits

Each write and each listing adds one HEAD request. The listing of identities every 4 s is gone.
One node copies the store, 16 objects at a time; that has not been measured on a large store. While it copies, a failure of either store fails the uploads, until the operator cancels the change.
