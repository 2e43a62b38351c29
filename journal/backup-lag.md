# One backpressure rule for the backup

## Problem

The backup is asynchronous, and promises a lag of at most 10 s. Four waits protected that: two on the age of a database's backlog, one behind a backlog above the
"upload capacity", and one after large commits, which the query node chose by size. Each was added for one reproduction, and six more stayed open:

| Case in test/bugs/backup | Why no wait applied |
| --- | --- |
| commits_of_many_databases_exceed_link | Each database was compared with the whole link |
| commit_below_minimum_link_rate_is_late | Any link was assumed to carry 1 MB/s |
| commit_with_repeated_upload_is_late | A former leader abandoned its upload, so frequent moves starved it |
| commit_behind_validation_is_late | Commits waited only from a lag of 8.5 s, when the earlier ones were already acknowledged |
| bulk_updates_exceed_backup_lag | The age limit ignored the time that the export would still take |
| commit_after_link_slows_is_late | The last measured rate was trusted at any age and any value |

## Decision

Home computes one forecast: a backlog is late if `age + 2 × upload time > 8 s`. While it is late, no commit of the database takes effect or is acknowledged. The query node
no longer judges sizes; it waits when the reply says so.

- The upload time is `size / 32 MiB/s` for the export, plus the bytes that the link carries meanwhile divided by its measured rate. A neighbor counts with at most the
  database's own size, since large uploads share the link, but with up to 4 MiB, since smaller ones queue for one writer.
- An unmeasured link counts as 64 KiB/s. A backlog that would take over 1 s is uploaded at once, without the next round, which measures the link before anything waits.
- The factor of 2 pays for a leader change. The former leader now finishes its upload, and the first of the two to finish cancels the other.
- A missing image and a long validation have no bound. The coordinator announces the latter when it takes its version, if the transaction's storage work exceeded 1 s.

## Options

| Option | Result |
| --- | --- |
| Wait only after the effect | Not built. `statement_timeout` must end that wait with success, so an app with a timeout would bypass the rule. |
| Wait only before the effect, counting the commit's own size | Not built. A commit above the capacity would never start, or would be late. |
| Throttle on the age alone, and publish the lag | Not built. It would reopen the cases that the last two waits had fixed. |
| Count all backlogs of the node in full | Not built. One commit of 500 MB would hold every busy neighbor until its end. |
| Abandon an upload at a leader change | Removed. It helps only where both nodes share one saturated link. |

## Measurements

Five of the six cases pass, and the last was [fixed later](bugs/outdated-link-rate-acknowledges-large-commits.md). bulk_updates_exceed_backup_lag also passed its one run before the change, with 8.8 s lost; afterwards it lost 7.4, 6.3, 6.6 and 6.2 s.

16 pgbench clients inserted rows of 512 bytes into one database for 10 s, alternately before and after, on four cores of a busy machine. That is a backlog far above the exemption. No difference exceeds the noise.

| | Commits per second | p99, ms | Slowest, ms |
| --- | --- | --- | --- |
| Before | 7,863, 10,955, 8,184 | 7.4, 4.9, 9.1 | 37, 23, 33 |
| After | 10,509, 9,149, 9,071 | 5.4, 7.7, 7.9 | 15, 45, 18 |

## Cost

The writers of a database now wait for the whole of a long validation, where they had the first 8.5 s free. From cluster version 6 it [precedes the version](bugs/two-phase-validation-blocks-writers.md). The first commit above 256 KiB on a node with an unmeasured link waits for its upload.
A small commit in a small backlog reads no clock for the rule, and takes no lock beyond its database's.

## `restorable_through`

The first draft took the oldest job in the uploader's queue. That is ahead of the store for a database that a search finds without an image, whose job has the time of the search. The value
now comes from the replicated `PendingTime`, and is unknown while a database or a tombstone is missing. The API first has a majority confirm each leader, and then asks those leaders.

Reading the code for this found one way for `PendingTime` to be ahead: a two-phase commit was dated at its decision, after commits with higher versions, and an extent that ended with it
advanced `PendingTime` past those. It now gets the time of the first commit that overtakes it. The image that closes a gap [ends at an empty change](bugs/restorable-through-is-ahead-after-gap.md) for the same reason.

## After an independent test

The exemption had no bound across databases, and [now has one](bugs/small-backlogs-exceed-link.md).

A test that holds a staged commit at a lag of 6 s had been changed to 8 s. The forecast lacked the resolution of intents, which precedes such a commit's export. It now adds 1 s for that, and the test
has its former limit. That second is an estimate, not a measurement.

Three lag tests failed under the race detector on a busy machine. One let real time add to the lag, so the fixtures now stop their wall clock. Two assumed that a wait ends only with the commit's own upload.

commit_behind_validation_is_late failed on overloaded cores, where its validation took over 2 minutes. The waiting commit was acknowledged after 120.2 s, because that lag counted as a failing backup.
The age of an undecided commit no longer counts toward that limit.
