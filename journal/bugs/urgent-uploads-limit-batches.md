# Urgent uploads limited each object to 17 databases

**Found by** the setup of the real test on an eighth of the fleet, with MinIO across a slow network.

**How it showed.** One primary's backup lag grew to 885 s, with 29,296 pending databases, and `restorable_through` stayed at the first seconds of the setup. The store was healthy, and no upload had failed.
The node wrote 3.5 objects per second. 28 of its upload workers were waiting for a writer, and bulk loads timed out behind their held commits.

**Cause.** A worker handed its export to a writer through an unbuffered channel, and an urgent export ends a batch at once. With urgent exports always present, a batch therefore had only the exports of the
16 blocked workers, per three round trips to the store. Urgent jobs also go to the front of their lane, so the oldest ones never ran. A local store answers too quickly to show this.

**Fix.** Up to 1 MiB of small exports, and at most 1,024, wait in the channel while an object is written, and the next object takes all of them. That is as many bytes as the 16 workers could already hold,
so the bytes ahead of an urgent export at most double. More workers would instead multiply the concurrent reads of change logs, which delay the tenants' requests.

**Test.** `TestChangesThatArriveDuringAnUploadShareTheNextObject`.

## The waiting exports were still a limit

**Found by** an independent tester (a model), after a lag of 56 s on separate machines with the first fix. Beside four databases that kept taking snapshots, one node's backup lacked these acknowledged commits 11 s after the last.
Without the snapshots, the row with 200 ms lacked none. Each figure is from one run.

| Store's latency | Commits | Missing before | Missing after | Highest `lag_seconds` after |
| --- | --- | --- | --- | --- |
| 100 ms | 2,000 of 12 kB | 859 | 0 | 7.6 |
| 200 ms | 2,000 of 12 kB | 1,398 | 0 | 10.5 |
| 300 ms | 6,000 of 10 bytes | 796 | 0 | 13.9 |

**Cause.** An urgent export still ended its batch at once, so a node uploaded at most 1 MiB or 1,024 databases per object, which takes several round trips. Small commits are exempt from the wait for the backup, so nothing slowed their arrival.

**Fix.** While jobs are queued, a batch with an urgent export stays open for as long as the last object took to write. The workers then export at least half of the time. An urgent export waits
for at most one more write's duration, and not at all on a node without a queue. A writer of its own for urgent exports was not built, because it would have the same limit when most exports are urgent.

**Test.** test/bugs/backup/small_commits_behind_store_latency_are_late.

## Open

The exemption of small commits counts their bytes, but neither their number nor the store's latency. With 300 ms per request and 6,000 commits of 10 bytes, 3 of 4 runs lacked 3 to 5 commits
that were 11 s old. One run each with 10,000 such commits, and with 6,000 of 12 kB at 100 and 300 ms, lacked none. Why so few are late was not examined.

**Test.** test/bugs/backup/small_commits_behind_distant_store_are_late, an expected failure.
