# The backup kept rows that a recovery had discarded

**Found by** reading the code, after one of 38 [random runs](stuck-learners-block-repairs.md) had restored a different database, and reproduced on real processes.

**How it showed.** A database's last range was recovered without its newest row while its home range had no majority. The home range then regained its majority without a recovery.
A later snapshot was acknowledged, and `backup restore` returned 251 rows where the database had 250.

**Cause.** The recovering node asks the home range for a gap, and so for a new base image. It only logged a failure, because it expected the home range to be recovered too.

**Fix.** Before the recovery, the node stores a failed request in its node record and as `gaps/NAME` in the backup store. It repeats the request until it succeeds, also after a restart.
A snapshot or a restore first serves the request in the store. One node does that every minute, in case the recovering node is lost.

**Failed attempts.** With the request only in memory, a restart lost it. With only the node record, the first snapshot after the return of the home range overtook the request in one of four runs, and had the discarded row.

**Rejected.** Refusing the recovery. The home range's majority can need a snapshot that the unsplit survivor blocks until its recovery, and the survivor can hold the home range itself.

**Cost.** A database whose home range is recovered later can get a second base image. Each snapshot and restore in place makes one more request to the store.

**The random run.** Its harness was not at fault by the backup's lag, since it had a snapshot of each database acknowledged after the last write. The kept logs of a run with that seed have two such failed requests,
but their home ranges seem to have been recovered afterwards. Of 14 more runs with that seed and without the fix, 13 restored every database, and one exceeded the script's 70 s for the recovery.
So this cause is not proven for that run.

**Tests.** test/bugs/backup/recovery_beside_unavailable_home and restart_forgets_gap_of_recovery, `TestGapRequestStartsOneBaseImage`.
