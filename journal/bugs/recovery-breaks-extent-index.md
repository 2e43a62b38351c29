# After `range recover`, snapshots and past states could not be read

**Found by** `TestRangeRecovery`. An independent reviewer (a model) of its first fix found the second cause. No release has this bug.

**How it showed.** The clone of a listed snapshot failed with "the backup holds no state of the database from that time" (HTTP 400), although the store had every object.

**First cause.** The survivor's uploader [bypassed the fence](uploader-bypasses-recovery-fence.md), and indexed a base image from its outdated cursor to a version above the plan's.
The plan then added the saved extents of the same interval. The index is ordered by `From`, so the image lay between two of them, and `findChain` requires adjacent entries.

**Second cause.** The first fix removed every surviving entry. Of the history that a former release or a former store has received, the manifest has only the chains
of the snapshots and of the latest state. A recovery within one restore window of a store change therefore made other past states unreadable, with the same error.
The same should hold after an upgrade, which was not tested.

**Fix.** The fence covers the uploader. `SavedDatabase.RestoreExtentIndex` keeps the surviving entries in the intervals of versions that no saved extent covers, and removes the others.

| Uploader fenced | Overlapping entries removed | Failed runs of seeds 2 and 5 |
| --- | --- | --- |
| no | no | 8 of 8 |
| no | yes | 0 of 16 |
| yes | no | 0 of 4 |

The removal stays, because the saved chain can end with an upload that its leader did not record, which overlaps a recorded one.

**Limit.** An index entry that neither a survivor nor the manifest has is not rebuilt, since that requires a scan of every object. No snapshot needs such an entry.

**Tests.** internal/backup/saved_databases_test.go has one for each cause.
