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
