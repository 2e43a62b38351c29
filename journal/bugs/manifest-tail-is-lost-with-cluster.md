# A restore does not detect the loss of a manifest log's tail

**Found by** reading the code, and reproduced by an independent tester (a model).

**How it showed.** The cluster was lost directly after an acknowledged snapshot, and the manifest segment of that upload was deleted. `backup restore` exited with 0
without the snapshot and its last commit, although the store had their extent.

**Cause.** Only a successor reveals a missing segment, and only a running storage node checks the newest one.

**Fix.** A log's registration became its *length marker*, `manifest-logs/LOG.LENGTH`. A writer creates it before the first segment. After each segment it writes the next marker and deletes the previous one,
and only then reports success. A reader reports a gap if the marker counts more segments than it finds, or if segments have no marker. The restore then scans the objects, returns what they have, and exits with 1.
That adds a PUT and a DELETE to each upload, in sequence: by calculation, 0.5 requests per second on a busy node. The empty segments that sealed idle logs are gone.

| Option that was not built | Reason |
| --- | --- |
| An empty segment after each upload | It is as new as the segment and in the same directory, so they are lost together. |
| One marker that is overwritten | Some S3-compatible stores limit the writes per key and second, and snapshots can be frequent. |
| The restore compares the newest objects with the manifest | It needs a listing of all objects or a clock, and a deletion has no object of extents. |

**Limit.** The loss of all objects of a log needs [the registry](manifest-log-is-lost-with-cluster.md). A return of the whole store to an earlier state is not noticed.

**Tests.** test/bugs/backup/manifest_tail_is_lost_with_cluster, and `TestLossOfTheNewestObjectsIsReported`, which also removes the marker.
