# Later uploads overtake an acknowledged commit

**Found by** an independent tester (a model), who checked [the argument that no asynchronous backup bounds the lag](slow-link-delays-acknowledged-commits.md#open).

**How it showed.** On a link with a constant rate of 1 MB/s, a commit of 600 kB was acknowledged. 30 other databases of the node then each committed 2 MB. 11 s later the store lacked the first commit. 808e25a9 has this bug too.

**Cause,** from the code. The acknowledged backlog waits for the next round, and then goes to the back of `bulkLane`. Each job for which a commit waits goes to its front.

**Tests.** test/bugs/backup/later_uploads_overtake_acknowledged_commit.

## Open

That argument does not apply, because the node decides the order of its uploads. Ordering `bulkLane` by age does not suffice, because one object takes the extents of all waiting workers,
and uploads above 4 MiB share the link. The unreleased commit 2724e997 defers held uploads behind acknowledged ones. To hold after a change of the leader, it needed
two more fields in the usage record, a further lane and writer, and the cancellation of running uploads, which can starve. It has no independent test, and was not taken over.
