# Retention makes restores fail and verifications report false damage

**Found by** an independent tester (a model), by reading the code, and then in Go tests that advance the wall time. Each restore reported its failure.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| An unchanged clone whose corrupt image had been repaired could not be restored once that image left the window. | The collector copied the corrupt extent to an archive. Of two images of one version, the restore took the one in the newest object. | It takes the image that was read last. | `TestArchivedCopyOfACorruptImageDoesNotUndoItsRepair` |
| `--timestamp` failed for a time in the window before the manifest's start, as after an upgrade, although the store had every object. | The record of a database's first extent was taken as proof that the manifest had all later ones. The collector also records its copy of that extent. | The inference is deleted. A time without a chain always causes a scan. | `TestTimestampRestoreFindsExtentsThatPrecedeTheManifest` |
| After the window was reduced from 7 days to 1 hour, collected objects were reported as damaged. | The logs of removals expired before the older logs of uploads. | The verification applies the collector's rule to the listed extents, with the window of the newest checkpoint. | `TestShorterWindowCausesNoReportOfDamage` |
| Repaired damage was reported again after 10 days. | Its record expired before the checkpoints that listed the extent. | The same | `TestKnownDamageIsReportedOnce` |

`TestRandomHistorySurvivesRetention` mixes commits, snapshots, restores, deletions, restarts and collections over about seven windows and two clusters. It found nothing in 100 seeds.
