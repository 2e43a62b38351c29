# A restore by root made a directory store unusable for the nodes

**Found by** an independent tester (a model) of the operator's tools. After `sudo baltradb backup restore`, nodes of an unprivileged user could neither read the imported
snapshots nor write archives.

**Cause.** The command created `archives/` and `reviews/` with mode 0700, owned by root.

**Fix.** What root creates in a directory store gets the owner of its directory.

**Test.** test/bugs/operations/restore_as_root_breaks_directory_store.
