# A restore does not detect the loss of a whole manifest log

**Found by** reading the limits in [the design](../backup-manifests.md), and reproduced by an independent tester (a model).

**How it showed.** The cluster was lost after an acknowledged snapshot, and the store lacked the segments and the marker of its log. `backup restore` exited with 0 without it and its last commit.

**Cause.** Only a log's own objects stated that it exists.

**Fix.** `manifest-registry/` names every log. Before its first segment, a writer stores the union of the registry's objects and of all length markers as a new generation, and deletes
all but two of the objects that it has read. So each log records the existence and the length of all others, and a lost one stays registered. A reader reports a gap for a registered log
that is absent or too short. The restore then scans the objects, returns what they have, and exits with 1, as `backup verify` does. Before the collector deletes a log, it stores that log's
expiry time in the registry, which removes the logs that expire until then. A writer starts one log per seventh of the window, so by calculation this adds 7 requests per writer and day.
In a large cluster, most writers add an object with only their own log.

A collector of 063643c6 would delete registered logs, so only cluster version 6 creates the registry. A command that does not know the version updates an existing one.
At first only an append created it, so an idle cluster had none until its next checkpoint, as an independent tester (a model) showed. Each upload round now registers a node's current logs if that is due.

| Option that was not built | Reason |
| --- | --- |
| A third empty object per log | It has the log's name, so a loss by name takes it too, and nothing repeats it. |
| Each segment lists the other logs | It needs a listing per upload, and a lookup would read the footer of every log. |
| The restore compares all objects with the manifest | A crash before the record also leaves an unlisted object, so that proves no loss. |

**What stays undetected**, once no node runs:

- The loss of a whole log before the first upload round after the finalization of the upgrade.
- A return of the whole store to an earlier state. It equals a valid store, so no reader can tell.
- A return of the manifest alone to an earlier state: a log is lost with every generation of the registry since its start, or its deleted marker reappears while the later
  segments and marker vanish. The remaining extents look like uploads that a crash has interrupted.
- The loss of a log that has left the restore window, after the deletion of one that expires later. It matters only for keys that have had no checkpoint since.
  A wrong clock can put a newer log in that state.

**Tests.** test/bugs/backup/lost_manifest_log_is_not_reported, backup/log_lost_after_idle_finalization, `registry_test.go` and `many_writers_test.go`.
