# Commits outran the backup without a fault

**Found by** an independent tester (a model) of the backup. A lost cluster lacked 11 to 23 s of commits behind a long validation, behind a commit of 450 MB, and under bulk updates. The first image
of a large clone held them back too, which the manual admitted.

**Cause.** The backup is a prefix of the commits, so one slow step delays all later ones, and nothing slowed their writers.

**Fix.** A commit without a version waits while its database's oldest unsaved commit is older than 8.5 s, and its upload goes to the front. A large one waits from 5 s on: with one limit, bulk updates kept every writer waiting, and one run lost 10.3 s. The leader measures that from its last read of the
log, because the stored time can be a round too early. No commit waits for a store that is silent, for a failed upload, for the backlog of either, or beyond a lag of 2 minutes: the backup must not stop a database.

The first version held every late database. A tester of the fix then saw small ones stall for 24 s behind their neighbors' uploads, and all for 28 s while the store answered reads but no PUT. A small commit now waits only if its
database is a cause: it has 1 MiB of unsaved changes, a staged commit, a first image or a long validation. A request without progress for 5 s counts as an outage. A small database behind a saturated link
therefore keeps its latency, and [its own uploads](large-uploads-delay-neighbors.md) keep its lag.

The same tester saw holders lose their advisory locks, because a lease renewal is a commit. A commit that writes only such records does not wait.

Uploading a large commit's chunks before its decision was rejected, since it does not help a validation or an image. Marking every late database as urgent was rejected, because urgent
uploads end their shared object, which lowers the throughput when it is needed most.

A commit above 64 MiB is acknowledged only after its upload, which starts at once. It has taken effect by then, so a timeout, a cancellation or an outage ends that wait with success. On a link of 6 MB/s,
a commit of 80 MB was visible after 1.5 s and acknowledged after 17.4 s, and a cluster that was lost right then had it in its backup.

**A wrong measurement.** large_commit_holds_back_backup still failed now and then, with 13 to 27 s. It subtracted the send time of the last restored row from that of the last row. If the cluster was lost just after
a wait, that included the wait: one run counted 25.7 s for the loss of a single row, acknowledged 0.2 s earlier. Uploading a commit at once after its wait did not change that, and was removed. The three cases now
measure from acknowledgments, which is the same where nothing waits. On b8828e1, two still failed, with 13.2 and 14.9 s; bulk_updates_exceed_backup_lag passed its one run there.

**Cost.** The writers of such a database stall until the upload ends, for at most 2 minutes. Reads continue. Behind 30 MB on a link of 1 MB/s they waited 25 s, and 55 s in three of nine runs. In the one that was examined, the leadership had moved, and two nodes uploaded the commit over the same link.
`statement_timeout` and a cancel request ended that wait after 1.0 s with `57014` and no effect, for a single statement, a hot row, a staged commit, DDL and `COMMIT`. A bulk load of huge commits runs no faster than its backup.

**Tests.** internal/backup/lag_test.go. In test/bugs/backup: long_validation_holds_back_backup, large_commit_holds_back_backup and bulk_updates_exceed_backup_lag.

**Later.** These waits bound the commits that a lost cluster lacks, but [not their age](slow-link-delays-acknowledged-commits.md).

**Fixed later.** At 62192f4, on an overloaded machine, test/bugs/backup/bulk_updates_exceed_backup_lag failed: a restore lacked 13 s of commits. Two runs with
load averages of 59 and 119 on 32 cores did not repeat that, and lacked at most 8.9 s. By reading, the wait precedes a commit, so one that starts at a lag of 8.4 s and needs seconds of a starved processor is acknowledged beyond 10 s.
No earlier wait bounds that time. A wait after every commit does, and [was tried](slow-link-delays-acknowledged-commits.md#open).

[One backpressure rule](../backup-lag.md) has since replaced these waits, and bulk_updates_exceed_backup_lag is no longer an expected failure. It fails only on some runs without that rule.
