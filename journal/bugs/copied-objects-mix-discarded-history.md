# Objects of a former store brought back a discarded run

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A cluster returned to cold copies of its disks with an empty store. The operator then copied the former store's objects, to restore an earlier
snapshot. `backup restore` mixed the discarded commits with the later ones, and exited with 0.

**Cause.** The procedure recorded no rollback in the new store, and to the nodes it looks like a change of the store.

**First attempt.** The procedure starts the nodes once with `--accept-old-disk`, which records one. That keeps the discarded commits out of a surviving database.
Another independent tester (a model) showed that it does not make the copy safe: `backup restore` created databases that only the discarded run had, and
a copied tombstone made a later `range recover` delete a database that was live again.

**Second attempt.** The manual excluded the copy after a return to disk copies. Three wrong copies still went unnoticed: objects without `deleted/`, and those of a discarded run with or without the flag.
Nothing in an object said for which store it was written.

**Fix.** A store's identity holds its creation time, and each extent names the identity under which it was uploaded. Every live database gets a base image in a new store. So `backup restore`

- fails a database that has only extents of older identities, until `--ignore-deletions-in former-store`;
- discards such extents beyond the cursor from which the database has continued in this store;
- takes a tombstone from before the store as contested if the database has reached this store.

Nodes ignore an identity that is over 10 s older than the newest, so a copy of `identity/` changes nothing.

**Cost.** Objects have format version 3, with 9 more bytes per extent. If a cluster is lost before it has uploaded every database to a new or incomplete store, the others need the flag. A cluster that has returned to disk copies
still cannot restore its earlier snapshots in place by the manual. The checks do not apply to an identity of storage format 2, or if a wrong clock dates the new store before the former.

**Tests.** internal/backup/copied_history_test.go, and in test/bugs/backup: copied_objects_mix_discarded_history and wrong_copy_of_store_is_accepted.

## A store without its tombstones

A store that kept its identity and lost a tombstone returned the deleted database. A deletion added nothing under `clusters/`, so that directory equaled the one of a right backup
from before the deletion. A deletion is now also recorded in [the manifest](../backup-manifests.md) before it is acknowledged. The test is test/bugs/backup/store_without_tombstone_returns_database.
