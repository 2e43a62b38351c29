# Loading the fleet with its backup

## The questions for many machines

One machine cannot answer these, because its processors are the limit long before the fleet's load per node is reached.

1. With pools that grow, the shipped HAProxy and a store that takes 60 ms per PUT, what do the setup and the real test give at 83917fea? An eighth of the fleet answers that.
2. Do the new uploader and placement load the fleet without a stall or a storm, and does routing by name beat HAProxy? First an eighth, and then the full size,
   because 83917fea loaded an eighth and stalled only at 908,000 databases.

## Making the test realistic

| Change | Why | What it showed |
| --- | --- | --- |
| Pools start with one connection and grow as those of node-postgres do | Full pools hid every login storm. | 83917fea collapses in the first second and never recovers (below). |
| The run goes through the HAProxy of `deploy/` | `--steer` had no hop, and never spread a database. | The hop adds 13 ms to an idle first query, because seven of its round trips cross it. |
| The store takes 60 ms per PUT, and is MinIO on several machines | A directory hid the uploader's serial requests. | 83917fea stalls at an eighth too, and even while 2,763 idle databases are created in one range. |
| Viral databases have the default budget | The target says so. | None was throttled. The writer used 97,000 RU/s of its 200,000. |
| A setup resumes from `count(*)` of the users | It deleted and loaded everything again, also after one failed statement. | |
| Generator 0 hashes the names itself, and asks the cluster only about those between the nearest keys of other ranges | Locating 1.2 million names five times took 170 s. | It is ready after 15 s at an eighth, with 11 s of waiting for placement. |

Mistakes on the way:

- **The first pools had no idle timeout, and two load balancers could hold only 19,000 connections,** because a process on those machines has 20,000 descriptors. The step of the
  warm-up filled them within seconds, and nothing connected again. That run measured the harness, and was discarded. Pools now close a connection after 10 s, and there are more balancers.
  One HAProxy that had reached its limit kept resetting connections after its clients had gone, until a restart.
- **The nodes started 70 s before MinIO had its bucket,** which gave one setup a lag of 68 s that was not the product's. The script now waits for the bucket.
- A resumed load can get `23505`, if a commit whose outcome was unknown applies after the count. The next attempt counts again.

## An eighth of the fleet

10 storage machines (4 cores), 5 query machines (6), 6 generators, 6 load balancers (2 to 6) and 4 machines of the store (2). All are virtual, and their network is a user-space tunnel on the same
cores, with a least round trip of 2 to 3 ms. 150,000 databases with about 7 GB of rows. Each column is one run on the same machines.

| The setup | 83917fea | A fixed backlog limit, and overlapped reads | Also the new uploader and placement (f52a3d42) |
| --- | --- | --- | --- |
| Time | Stopped after 350 s, with half of the databases | 373 s | 182 s; half of the generators after 167 s |
| The same CPU time on all 70 cores | | 136 s | 93 s |
| Repeated attempts | Timeouts of 2 minutes | 286 | 36, all `57P03` |
| Longest lag of the backup | 359 s, rising | 317 s | 12 s from 40 s after the store was ready |
| Placement actions; snapshots | Not counted; 1,659 | 2,812; 483 in the first 150 s | 352 transfers; no change of replicas |
| Busy cores of a storage machine: median, most | | 1.8, 3.3 | 2.8, 3.0 |

In the middle column, the four primaries were saturated while the other six machines were half idle, and 23% of their CPU time went to computing the backup's lag for metrics scrapes. The `57P03` of the last
column came from load transfers to a saturated node, after which a range had no serving leader for 5 to 12 s.

The runs had 37,500 operations/s of the app mix and one viral writer of 20,000/s, with a ramp of 40 s and 45 s at the full load. Cells are p50 / p99 in ms at the full load.

| | 83917fea, HAProxy | f52a3d42, HAProxy | f52a3d42, DNS |
| --- | --- | --- | --- |
| First query, idle fleet | 36 / 65 | 31 / 51 | 18 / 26 |
| The null server, idle fleet; under the load | 21 / 37; 29 / 69 | 18 / 28; 22 / 62 | 16 / 25; 26 / 56 |
| First query before the noisy tenants | 1,106 / 3,441 | 78 / 211 | 26 / 42 |
| First query | 387 / 2,212 | 126 / 371 | 31 / 204 |
| First query in the noisy range | 5,046 / 6,586 | 158 / 1,073 | 34 / 573 |
| App mix | 91 / 6,095 | 29 / 232 | 11 / 99 |
| Viral writes | 5,046 / 5,276 | 2,441 / 3,621 | 16 / 246 |
| Failed in all phases: app mix; steady neighbors; viral | 12.5%; 69%; 22% | None | None |
| CPU per operation: query + storage nodes; HAProxy | 230 + 227; 65 µs | 162 + 172; 47 µs | 166 + 161 µs |

83917fea's storage nodes had restarted 25 s before its run, because only the later uploader could prepare it. The DNS run followed the HAProxy run, so its caches were warm in the warm-up.

Why the last ones were last:

1. **HAProxy kept the viral pool on one query node,** which used 4.4 cores while the others used 3.0. That node's process stayed below the 60% at which it reports itself busy. The hosts also took 24% of the balancers' cores.
2. **By name, the tail is the query nodes' garbage collections.** The slowest 1% waited 840 ms, and 1,150 ms in the noisy range, for their TLS key exchange. Most began in two seconds, on the two nodes that
   collected then, with a live heap of 1.2 GB. The pools on one of them opened 1,070 connections in those 5 s, and 167 waited in its queue while 1.5 to 1.8 of its cores were idle. In the ramp, which had no such event, the p99 was 48 ms.
