# A large commit was acknowledged by a rate that the link no longer had

**Found by** an independent tester (a model). After a fast link had dropped to 1 MB/s, a lost cluster lacked a commit of 14 MB from 11 s earlier. The case was [taken for unfixable](slow-link-delays-acknowledged-commits.md#open),
until another showed that the link slows before the commit, and that a slowdown 90 s earlier fails too.

**Cause.** The [forecast](../backup-lag.md) trusted the last measured rate at any age and any value. Only an object of 1 MiB lowered it, so the first large commit after a slowdown was not held.

**Fix.** A backlog takes at least its size divided by a *trusted rate*. That is the measured rate up to 2 MiB/s, and 64 KiB/s once no upload has confirmed it for a minute. The next object of 8 KiB, or a probe, then measures it again.
With the forecast's factor of 2, the cap covers a slowdown to 1 MiB/s at any time, and the expiry a lower one that is a minute old. No format or message changes.

Expiry alone cannot cover the first case, whose measurement is a second old. The trusted rate applies neither to the backlogs of neighbors, which would cap a node's throughput, nor to the exemption of small commits.

**Cost.** A commit above about 6 MiB always waits for its upload, as one of 100 MB did before, and so do its database's other writers. A backlog above 2 MiB is uploaded at once, which makes more objects.
After an idle minute, a commit above 256 KiB can wait for one upload. Measured alternately, with MinIO on three cores of a busy machine, in seconds:

| | Before | After |
| --- | --- | --- |
| 200 commits of 200 kB, the first run after an idle minute | 1.54, 1.58, 1.70 | 1.65, 1.52, 1.99 |
| 100 commits of 1 MB | 2.91, 2.70 | 2.82, 2.88 |
| `COPY` of 100 MB | 4.34, 4.54 | 4.34, 4.73 |
| One `COPY` of 20 MB | 0.34, 0.51 | 1.35, 1.04 |
| Five of those in a row | 3.55, 3.66 | 5.48, 5.04 |
| The slowest small commit beside those five | 0.57, 0.69 | 0.75, 0.77 |

A distant store was not measured. There, a database commits at most about 8 MiB per upload.

**Tests.** internal/backup/trusted_rate_test.go, and commit_after_link_slows_is_late and commit_after_outdated_link_rate_is_late in test/bugs/backup.

An independent tester (a model) measured a store with 60 ms for each request: one database loaded 5.5 MB/s in place of 15 to 17, in three runs. A commit of 7.7 MiB did not wait, and reached the store after 7.2 s.

## Open

A link that has dropped below 1 MiB/s since the last measured upload still makes a commit late: commit_below_trusted_link_rate_is_late, which failed two of three runs. Covering every rate requires
[an upload before every acknowledgment](slow-link-delays-acknowledged-commits.md#open). An exempt commit does not wait after the expiry either, and the backlogs of several databases can exceed a slowed link together.

**A failed attempt.** A cap of 256 KiB/s makes every backlog above 1 MiB wait, which covers the case's numbers. A variant with one commit of 200 kB and a link that drops to 10 kB/s still lost its commit.
The cap was not kept, for that reason and for its cost. Two alternating runs, with one client and one storage node, in seconds:

| | Cap of 2 MiB/s | Cap of 256 KiB/s |
| --- | --- | --- |
| 30 commits of 1 MB, local MinIO | 0.8, 0.7 | 1.7, 1.7 |
| 600 commits of 50 kB, local MinIO | 1.7, 2.5 | 3.5, 4.0 |
| 30 commits of 1 MB, 60 ms for each request | 4.5, 4.4 | 27.3, 27.4 |
| 600 commits of 50 kB, 60 ms for each request | 5.5, 5.3 | 33.8, 36.2 |
