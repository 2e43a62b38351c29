# Objects of a former store brought back a discarded run

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A cluster returned to cold copies of its disks with an empty store. The operator then copied the former store's objects, to restore an earlier
snapshot. `backup restore` mixed the discarded commits with the later ones, and exited with 0.

**Cause.** The procedure recorded no rollback in the new store, and to the nodes it looks like a change of the store.

**First attempt.** The procedure starts the nodes once with `--accept-old-disk`, which records one. That keeps the discarded commits out of a surviving database.
Another independent tester (a model) showed that it does not make the copy safe: `backup restore` created databases that only the discarded run had, and
a copied tombstone made a later `range recover` delete a database that was live again.

**Fix.** The manual excludes the copy after a return to disk copies, and names a restore into another cluster as the way to those snapshots. The error no longer asks for
the copy. The flag stays in the procedure. Inferring a rollback from the extents' times was rejected without a trial: a clock that is ahead would discard valid commits.

**Cost.** Such a cluster cannot restore its earlier snapshots in place. No node detects or refuses a copy that is made against the manual.

**Test.** test/bugs/backup/copied_objects_mix_discarded_history covers the flag. The tester's version had the old procedure built in; this one reads the flags from the manual.

## Open

The testers' five scripts were run again. Each passes with the manual's procedure, which is to copy the tombstones too, or nothing after a return to disk copies. Two of them now [pass with the wrong copy too](discarded-tombstone-outlives-a-rollback.md). The others fail with it:

| Wrong copy | Effect | Why no check was added |
| --- | --- | --- |
| Objects without `deleted/` | A database that storage format 2 has deleted returns. | The store then has a database with old objects and no tombstone. So has a right copy, if the cluster is lost before it has uploaded an idle database again. The cluster has no record of the deletion either. |
| Objects of a discarded run, without `--accept-old-disk` | The histories are mixed. | No node knows of the rollback. A right copy also overlaps the new store's chain, with the same cluster ID and database IDs. |
| The same with the flag | A database that only the discarded run had is created. | It has no object after the recorded rollback. Neither has an idle database on the other nodes if only some took the flag, or any database until its new image is uploaded. |

Nothing in an object says for which store or in which run it was written, and only a clock orders it with a rollback. A check by time would refuse or omit live data after a right procedure, at the moment of
a disaster. None was implemented. A sound check needs a run ID in every object and tombstone, which the disks also hold. That is a new backup format, and still would cover neither the first row nor the objects that exist.

test/bugs/backup/wrong_copy_of_store_is_accepted shows the third row.
