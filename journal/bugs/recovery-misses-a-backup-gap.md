# The backup kept rows that a recovery had discarded

**Found by** reading the code, after one of 38 [random runs](stuck-learners-block-repairs.md) had restored a different database, and reproduced on real processes.

**How it showed.** A database's last range was recovered without its newest row while its home range had no majority. The home range then regained its majority without a recovery.
A later snapshot was acknowledged, and `backup restore` returned 251 rows where the database had 250.

**Cause.** The recovering node asks the home range for a gap, and so for a new base image. It only logged a failure, because it expected the home range to be recovered too.

**Fix.** The node repeats the request until it succeeds.

**Rejected.** Refusing the recovery. The home range's majority can need a snapshot that the unsplit survivor blocks until its recovery, and the survivor can hold the home range itself.

**Cost.** A database whose home range is recovered later can get a second base image.

**The random run.** Its harness was not at fault by the backup's lag, since it had a snapshot of each database acknowledged after the last write. The kept logs of a run with that seed have two such failed requests,
but their home ranges seem to have been recovered afterwards. Of 14 more runs with that seed and without the fix, 13 restored every database, and one exceeded the script's 70 s for the recovery.
So this cause is not proven for that run.

**A related lead is real, and unchanged.** If the survivor has no unsaved change, the gap starts at the recovery. A clone at a timestamp of the lost period then has the survivor's state, as the database itself does,
and `backup restore --timestamp` has the lost commits. The manual had said that the gap starts at the last upload, and now says this. Starting it there would refuse every timestamp since an idle database's last change,
also when nothing was lost, and would end that way to get the lost commits.

**Tests.** test/bugs/backup/recovery_beside_unavailable_home.

## Open

The pending request is in memory. If the node restarts before the home range serves, the backup keeps the discarded rows until the database's next base image. A snapshot in the moment between the return of the
home range and the request has them too. A fix needs a stored record of the request. test/bugs/backup/restart_forgets_gap_of_recovery is an expected failure.
