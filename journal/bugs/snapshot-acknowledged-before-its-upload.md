# A snapshot was acknowledged without a readable state in the store

**Found by** independent testers (models) of the backup. A snapshot got 201 and then was in a gap, was only in the former store, was missing after a fleet restore,
or gained the rows of a two-phase commit.

**Cause.** The request only waited until no *logged* change up to the snapshot's state was pending. That ignored the change that records the snapshot,
undecided commits with a lower version, the store's identity, and whether a chain leads to that state.

**Fix.** A flush waits for undecided commits, and for a base image in the current store. A snapshot's request flushes before its creation, then flushes the snapshot's own
change, and then finds its chain. One that fell into a gap is deleted and taken again. The snapshot `before restore` has the same checks.

A snapshot's deletion does not wait for the store. Like a commit, it can be missing from the last 10 s of a lost cluster, and that loses no data.

**Cost.** Every snapshot needs the store: two list requests and one upload. `TestUnreachableStoreStopsNoCommit` expected a snapshot of an unchanged database to succeed in
an outage, and now expects its refusal. A restore in place returns only after the upload of its base image.

**Why the earlier behavior cannot stay.** b8828e1 acknowledged a snapshot of an unchanged database in an outage. The store then has its rows, but not its ID and label, which exist only in the cluster.
test/bugs/backup/snapshot_in_outage_is_lost loses the cluster before the store returns: on b8828e1 the snapshot got 201, `backup restore` exited with 0, and the snapshot's restore got 404. An app that
relies on that ID has lost its way back. The cluster has no other place for the record that outlasts it, so an acknowledgment in an outage and the survival of every acknowledged snapshot exclude each other.
An unreachable store also cannot show that it has the rows: test/bugs/backup/snapshot_trusts_former_store got 201 from one that had none. An app that needs no such guarantee can note the time, or clone the
current state, which needs no store.

**Tests.** internal/backup/snapshot_test.go. In test/bugs: backup/snapshot_in_gap_is_acknowledged, backup/snapshot_changes_after_acknowledgment,
backup/snapshot_trusts_former_store and backup/acknowledged_snapshot_is_not_in_backup.
