# A recovery refused the cluster's new store, and advised to use none

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** The survivor was down while the cluster got another store and deleted a database. `range recover` got 409. Its only advice that applied was a start without
`--backup-url`, after which the deleted database returned, and `backup restore` omitted its new commits.

**Cause.** The store [must have an identity](recovery-revives-deleted-database.md) that the replica names, and this replica knew only the former one.

**Fix.** The refusal names an object, `clusters/ID/replaces-IDENTITY`, by which the operator declares the store to be the successor. The recovery then reads its tombstones.
The advice to drop `--backup-url` is given only for a store that cannot be read, and states the consequence.

**Rejected.** Accepting any store with an identity: a lone survivor creates one on an empty mount point. Letting the cluster write the object: it would not show that the former store's
tombstones have arrived.

**Cost.** One step by the operator, as for a [replaced directory](../../docs/backup.md).

**Tests.** test/bugs/backup/recovery_after_store_change_is_refused. It is the tester's script, which followed the old advice, changed to follow the new one.
