# Slow nodes, by comparison with their peers

## Problem

A node was slow only above a fixed 150 ms. A primary whose syncs took 100 ms counted as healthy, gave its neighbors a p99 of 197 ms, and even took its leaderships back. A machine that lost 1.8 cores to its host
kept leading. In a bulk load, a node with syncs of 148 to 193 ms was degraded, and lost its replicas. All of these figures are inherited.

## Options

These were judged by argument.

| Option | Finding |
| --- | --- |
| Commit on any majority | It helps only with the disk. A leader also evaluates, and its own log must be durable before it applies. |
| Compare request latency or CPU load | A primary always has more than its followers, and its successor then does. |
| Degrade a slow node | Its replicas would move after 30 s and return after 10 minutes, for a fault that comes and goes on virtual machines. |
| Let each peer judge | Their samples differ, so a leadership could go back and forth between two verdicts. |
| **Each node compares its own delays per unit of work, and publishes its verdict** | Below |

## Decision

- **Four delays.** Steal time and the threads' wait for a core miss a paused process, which the timers' lateness shows. That in turn can miss a competitor, because Linux prefers a thread that wakes.
- **The upper median of the peers,** so that idle nodes, or a fault of half of the group, make nobody slow.
- **A node's own load is no evidence.** While it serves bulk writes, only steal time counts. While it uses 60% of its cores, only that and the log do.
- **Raw samples decide, and smoothed ones are published.** One pause of 2 s would keep a smoothed delay above its minimum for the four samples.
- **An exponential hold.** A delay can vanish once the node leads nothing. Such a node then leads for 4 s at intervals that grow from 30 s to 16 minutes, eight times in the first hour.

The store's check for 150 ms remains, because it hands over within 1.1 s and tells placement that elections are slow. It now makes a node slow, and so degraded, only at three times its peers' delay.

**Still open.** A machine with a slow disk or a long run queue keeps leading while it serves a bulk load, unless its delay reaches 150 ms.

## Measurements

`test/bugs/replication/slow_primary_keeps_leading` has three storage nodes on four cores of a busy machine, and eight connections that each insert about 25 rows per second. One run each:

| The primary's fault | It led for, at 83917fea | Now | p99 from 10 s on, at 83917fea | Now | Now, before the fault |
| --- | --- | --- | --- | --- | --- |
| Three busy processes on its core | All 50 s | 4.4 s | 29 ms | 22 ms | 15 ms |
| Paused for half of the time | All 50 s | 3.5 s | 71 ms | 26 ms | 13 ms |
| Syncs of 100 ms | 1.3 s | 3.0 s | 17 ms | 15 ms | 8 ms |

**A wrong guess:** that syncs of 100 ms are below the former limit. On that disk a log write queues behind the checkpoint's sync, and takes 200 ms. The case now uses 40 ms.
A second run with those, on busier cores, led for 3.4, 4.4 and 4.9 s. Its p99 from 10 s on was 22, 30 and 26 ms, against 22, 20 and 25 ms before the fault.

The minimums were checked against samples of a bulk load on ten virtual machines of four cores. Their threads waited for 0.2 to 0.85 s per second, and 0.03 s when idle. Seven machines had at most 0.13 s of steal time
per second, two had bursts of up to 0.4 s, and one had 0.24 to 1.6 s throughout. Steal time could not be injected locally, so that delay has only a unit test.
