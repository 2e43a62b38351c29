# One change feed

## Problem

Two mechanisms carry a database's changes, and notifications and live changes would each have added another.

| | The change log | The read cache's stream |
| --- | --- | --- |
| Lives | In the history epochs, replicated | In the leader's memory, until it ends |
| Has | Commit versions, times, drops and a resolved version | Only writes, and nothing while a commit has intents |
| A whole commit | Only the backup could assemble one from its decision, chunks and sequence values | Limited to one range and 512 KiB |
| A reader | Polled, in a scheduler slot, through an iterator | Polls, from memory |

## Design

The log is the only source, and `changefeed.Feed.Read(after)` the only way to follow it.

- **A position is a version.** It stays valid through changes of the leader, splits and merges, so a reader needs no session and home no registry of readers.
- **A page has whole commits and a resolved version.** No later page has a commit at or below that. A commit is passed in parts, because one can exceed the memory.
- **A page has one incarnation.** A restore starts a page, since it replaces every row without logging them. The reader then reads the state at that version.
- **A missing commit is an error, never a silence.** After 10 minutes a reader starts again from a state, or from the backup.
- **The tail is only a cache.** The first follower makes home keep the last 128 KiB of entries, in version order. A read that the tail covers needs no slot, and any other reads the engine. Nothing depends on its survival.
- **A follower waits at home,** for up to 500 ms, and is woken by the application of a command or the end of a two-phase commit. Below cluster version 7 it polls.

| User | Needs beyond this |
| --- | --- |
| Backup | Nothing. Its exports use `Page.VisitCommits`, and a long image follows the feed. |
| Read cache | Deltas applied to its copy, and its check for many databases answered from the tails. The stream can then go. |
| `LISTEN` and `NOTIFY` | A record kind in the commit, and a filter at home, so that a listener gets no rows |
| Live changes | The catalog of each commit, and old values from the preceding version |

## Built

The feed, its tail and its waits. Their tests are in internal/changefeed and internal/storage/concurrency/log_tail_test.go. The tail's gain was not measured, since no user yet depends on its latency.
The backup's rounds do not start a tail: that would copy every commit to save one iterator per database in 4 s.

## Not built

**Writing the log without a store.** A storage node needs `--backup-url` off loopback, so only an explicit `none` lacks the log, and the feed then gives an error. Writing it there costs a quarter of the engine's bytes (inherited) and has no reader yet.
It also needs a stored fact: today `BackupState.HasGap` is the only record of an unlogged commit, and it is always set without a store. The usage record must get the version from which the log is complete, at a new cluster version, and an unlogged commit must clear it.

**Keeping the log out of compactions.** No table holds both rows and log. But one level-0 table spans the extent index, the log and the old versions, so it overlaps the log of every live epoch, and its compaction rewrites that.

| Option | State |
| --- | --- |
| Table boundaries around the log's spaces | The first step. With a larger memtable, it lowered the bytes written per logical byte from 10.6 to 6.6 (inherited). It was not measured alone, and adds up to four files to each flush. |
| Append-only files beside the engine | Writes each entry once. Snapshots, splits, merges and the recovery of a crash would each need a second path, and a resent commit finds its outcome in the log. |
| Pebble's blob files for those spaces | The same gain without a second path, but a newer format of Pebble, and snapshots exchange single tables. |
