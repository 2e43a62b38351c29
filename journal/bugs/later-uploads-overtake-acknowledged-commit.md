# Later uploads overtake an acknowledged commit

**Found by** an independent tester (a model), who checked [the argument that no asynchronous backup bounds the lag](slow-link-delays-acknowledged-commits.md#open).

**How it showed.** On a link with a constant rate of 1 MB/s, a commit of 600 kB was acknowledged. 30 other databases of the node then each committed 2 MB. 11 s later the store lacked the first commit. 808e25a9 has this bug too.

**Cause,** from the code. The acknowledged backlog waits for the next round, and then goes to the back of `bulkLane`. Each job for which a commit waits goes to its front.

**Fix.** The node records how much of each backlog is unacknowledged. A backlog without an acknowledged commit does not start its upload while older, acknowledged ones need over 100 ms of the link, and those start at once.
Ordering `bulkLane` by age alone was not built: uploads above 4 MiB run concurrently, and would still take most of the link. For the same reason, the forecast of such an upload now includes its effect on the largest acknowledged one. That term has no test.

**A sibling.** A commit of 200 kB was exempt behind ten uploads of 2 MB, although all share one sequential writer. The exemption now counts neighbors of up to 4 MiB.

**Cost.** A held commit waits up to 8 s longer. A backlog above 64 KiB waits for neighbors of 1 to 4 MiB that take over 4 s together.

**Tests.** test/bugs/backup/later_uploads_overtake_acknowledged_commit and exempt_commit_queues_behind_neighbors; `TestHeldCommitIsUploadedAfterEarlierAcknowledgedOnes`.
