# A recovery lost the snapshots whose extents had been archived

**Found by** an independent tester (a model) of the repair tools, on real processes whose wall clock was 8 days ahead.

**How it showed.** A collection archived extents while the later survivor was down. After `range recover`, old snapshots and the restore window got 400, although the survivor lacked no commit.
The next review deleted the archive, and `backup restore` then listed the snapshots as lost.

**Cause.** Only the index records that an extent has moved. The recovered index named the deleted objects, and no index named the archive.

**Fix.** A copy differs from its original only in its location, so the directories identify it. A review puts a copy in the index if the indexed object is missing, and so keeps it.
Until then, a restore that misses an object searches the archives, nearest to a recorded recovery first. It does not change the index, which would race with a review.

**Rejected.** Repairing the index within `range recover`, which a crash could interrupt and which would read archives while the databases are down.

**Cost.** That search reads directories, and all of them if the store has had a recovery and really lacks the state. An archive whose review has passed during the survivor's downtime
is not reviewed again for that database, so it can outlast the database.

**Not covered.** A survivor that was down for a whole restore window, and has a snapshot but not the base image that was being written at that time. The lost replicas may have released the older chain of that snapshot.

**Tests.** `TestSnapshotSurvivesTheLostIndexUpdateOfACompaction`. The tester's script patches the clock of running processes, so it is not in test/bugs.
