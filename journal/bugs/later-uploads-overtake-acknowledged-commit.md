# Later uploads overtake an acknowledged commit

**Found by** an independent tester (a model), who checked [the argument that no asynchronous backup bounds the lag](slow-link-delays-acknowledged-commits.md#open).

**How it showed.** On a link with a constant rate of 1 MB/s, a commit of 600 kB was acknowledged. 30 other databases of the node then each committed 2 MB. 11 s later the store lacked the first commit. 808e25a9 has this bug too.

**Cause,** from the code. The acknowledged backlog waits for the next round, and then goes to the back of `bulkLane`. Each job for which a commit waits goes to its front.

**Tests.** test/bugs/backup/later_uploads_overtake_acknowledged_commit.

## Open

That argument does not apply, because the node decides the order of its uploads. No fix has been tried. One would start the node's acknowledged backlogs before any bulk job whose commit is still held, and order `bulkLane` by age.
