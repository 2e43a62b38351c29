# A timestamp in the period that a recovery lost gave an older state

**Found by** reading the code for [another bug](recovery-misses-a-backup-gap.md), and reproduced on real processes.

**How it showed.** `range recover` lost a commit. A clone at a time after that commit succeeded without it, although `backup restore --timestamp` returned it.

**Cause.** The survivor's index of extents lacks the lost ones. Without an unsaved change, the database's gap started only at the recovery, so its last extent seemed to last until then.

**Fix.** The [record of the recovery](second-recovery-has-lower-versions.md) has the time of the last upload of any database in the surviving replica, which has every earlier commit. A restore or clone at a later time before the recovery gets 400.

**Rejected.** Starting the gap's extent at that time. `backup restore --timestamp` would then refuse the period too, and it is the only way to get the lost commits.
Searching the store for lost extents, which can take millions of requests and misses the commits that were not uploaded.

**Cost.** The period is refused also if nothing was lost. The error names its start, which gives the survivor's state. A timestamp just before a gap or a restore makes one more request to the store.

**Tests.** test/bugs/backup/timestamp_in_lost_period_omits_commits.
