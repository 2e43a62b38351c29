# Commits around a slow upload were acknowledged long before the store had them

**Found by** an independent tester (a model) of the backup. On a link of 1 MB/s, a lost cluster lacked commits that had been acknowledged 20 s earlier, around one of 30 MB.

**Cause.** [Commits waited](commits-outrun-the-backup.md) only once the lag showed that an upload was slow, after 8.5 s. The commits of the 4 s before a large one also shared its extent.

**Fix.** A node measures its uploads, and takes what its link carries in 4 s, and at least 4 MiB, as its capacity. The change that takes a database's unsaved bytes beyond that is an *excess*. The earlier changes are uploaded
without it, at once. Later commits wait from the moment at which it has a version, and the excess itself, if it has over 1 MiB, is acknowledged after its upload.

| 30 MB on 1 MB/s, beside 50 small commits per second; the cluster is lost after 20 s | Age of the oldest missing acknowledgment before | After |
| --- | --- | --- |
| One commit | 19.6 s | None is missing |
| The same, and the leadership moves after 3 s | 19.8 s | None is missing |
| 30 commits | 19.3 s | 0.8 and 3.1 s |

At first only objects from 1 MiB on, and then from 512 KiB, were measured. Compressible rows never made one, so a load waited at every 4 MiB and took up to twice as long. A smaller object now gives a lower bound.

**A move of the leadership** made two nodes upload the same changes over one link: with a move after 6 s, writers waited for 54 s. The former leader now gives up changes that are younger than 10 s, and the same case takes 30 s.
It keeps older ones, since repeated moves would otherwise starve the upload, and whichever node loses then stops. So a move after 15 s still gave 53 s on a shared link. That delays writers, but no acknowledged commit.

**Cost.** On a node that has measured no upload, a commit of 20 MB to a local directory took 1.6 to 2.3 s in place of 0.8 to 1.2 s, and its database's other writers stalled for 0.6 to 1 s. Loads of 40 smaller commits took as long as before.
On a slow link, writers stall for the whole upload. A commit above 1 MiB makes one more request.

**What no wait can prevent.** If a link slows down after a commit of N bytes has been acknowledged, that commit needs N divided by the new rate, and a restore, being a prefix, cannot have a later one without it. A slowdown since the last
measured upload looks the same to the node. Only acknowledging every commit after its upload avoids that, and would stop all writes in an outage. test/bugs/backup/commit_below_trusted_link_rate_is_late shows it.

**Not covered.** A link below 1 MB/s counts only through the lag. Images and changes of leader were [covered later](commits-precede-an-unmeasured-upload.md). Large uploads of neighbors can take more of the link than they did at the last measurement.

**Tests.** internal/backup/excess_test.go, test/bugs/backup/commit_behind_slow_upload_is_late.

## Open

Only commit_below_trusted_link_rate_is_late is still open. [One backpressure rule](../backup-lag.md) and [a trusted rate](outdated-link-rate-acknowledges-large-commits.md) have since fixed the cases below.

**No asynchronous backup covers every slowdown.** Take any run in which a commit is acknowledged before the store has it, and a second run that is identical up to that acknowledgment, in which the link then
becomes too slow for the missing bytes. The node cannot distinguish them, so it acknowledges in both. A bound for every link therefore requires an upload before every acknowledgment, which was built and is described below.
A cap on the trusted rate only moves the threshold. The cap of 2 MiB/s puts it at 1 MiB/s. The argument concerns a slowdown after the acknowledgment; one before it can be measured, at the cost of a wait.
This argument does not cover a delay by the same node's uploads of other databases, whose order the node controls, and which [is fixed](later-uploads-overtake-acknowledged-commit.md).

**A second model has checked the argument, and agrees.** It needs only that a commit is acknowledged while N > 0 of its bytes are not in the store: a rate below N / 10 s then makes it late, and nothing before the acknowledgment
depends on that rate. No later action helps, since the other replicas' links may slow down too, and are lost with the cluster. A variant of the case with one commit of 200 kB and a link that drops to 15 kB/s
failed in the same way, although such a commit is exempt from every wait. So a cap on unsaved bytes would pass the case only by its numbers. What can be promised is conditional: the forecast allows for half of the measured or the trusted rate.

These cases in test/bugs/backup were expected failures. Two remedies were built, and measured in three alternating runs on a busy machine. Each passed one run of its cases, and was removed.

**Acknowledging every commit after its upload** covers commit_after_link_slows_is_late, commit_below_minimum_link_rate_is_late, commit_with_repeated_upload_is_late and commits_of_many_databases_exceed_link.
With MinIO on the same machine, one client's median commit took 26 to 31 ms in place of 2.3 to 4.3 ms. Each commit made an object: 271 to 358 in 10 s, in place of 2 or 3.
Every writer would also stall for up to 5 s at the start of each outage, against the promise that an unreachable store stops no commit. No narrower wait covers these cases: at the acknowledgment,
a node knows neither the link's later rate, nor the next moves of the leadership, nor what other nodes send over the same link.

**Holding commits while a two-phase commit has a version and no decision** covers commit_behind_validation_is_late. 32 clients then inserted 44, 121 and 248 rows per second into a split database,
in place of 204, 386 and 509. A long validation would also [stop its database's writers](long-validation-holds-the-latch.md) from its start. A wait that starts later leaves the commits before it late,
and the leader does not know a validation's duration when it issues the version.
