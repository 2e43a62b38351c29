# A restore does not detect the loss of a manifest log's tail

**Found by** reading the code, and reproduced by an independent tester (a model).

**How it showed.** The cluster was lost directly after an acknowledged snapshot, and the manifest segment of that upload was deleted. `backup restore` exited with 0
without the snapshot and its last commit, although the store had their extent.

**Cause.** Only a successor reveals a missing segment, and only a running storage node checks the newest one. This is [a limit of the manifest](../backup-manifests.md#limits).

**Fix.** None yet.

**Tests.** test/bugs/backup/manifest_tail_is_lost_with_cluster is an expected failure.
