# Objects of a former store brought back a discarded run

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A cluster returned to cold copies of its disks with an empty store. The operator then copied the former store's objects, to restore an earlier
snapshot. `backup restore` mixed the discarded commits with the later ones, and exited with 0.

**Cause.** The procedure recorded no rollback in the new store, and to the nodes it looks like a change of the store.

**Fix.** The procedure starts the nodes once with `--accept-old-disk`, which records one. Inferring a rollback from the extents' times was rejected without
a trial: a clock that is ahead would then discard valid commits.

**Cost.** One more flag in that procedure. An operator who omits it and copies the objects still gets the mixed history.

**Test.** test/bugs/backup/copied_objects_mix_discarded_history. The tester's version had the old procedure built in; this one reads the flags from the manual.
