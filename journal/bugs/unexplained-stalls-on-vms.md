# Stalls that earlier runs on VMs left unexplained

**Found by** a review of the journal. Three were tried again at `53c5689`, on one busy machine of 32 cores without added latency. None recurred, which does not refute them for a real network.

| Earlier observation | Attempt | Result |
| --- | --- | --- |
| Split databases acknowledged no write for 1.09 s between faults | Two runs of `workload verify --no-faults` for 40 s, with five storage nodes and ranges of 1 MiB: 196 splits and 244 moves | No stall reached 0.5 s. |
| One of 88 upserts of 10 MB got `57P03` | 88 such upserts in eight databases, on five storage nodes of 2 GiB | All succeeded, in at most 6.5 s. |
| Three clones of 204 MB did not end in 70 s | Three clones of 200 MB of compressible rows | 2.0 to 2.6 s each |

The p99 of 1.3 s of hot upserts was not tried, because it needs 20,000 upserts/s on idle machines.

Two later leads came from runs on one machine:

| Lead | Attempt | Result |
| --- | --- | --- |
| A stall of 19 s during a drain | 18 drains among five nodes, with ranges of 256 KiB and 12 writers of split databases, at a load average of up to 80 | No transaction failed or took 0.3 s. |
| `range recover` takes 10 s for each part of a split database | Four parts, in key order and in reverse | 0.4 s each in key order, which is that of `range list`. In reverse, each part first waits 10 s to mark the backup's gap in a home range that has no majority. |

That wait stays: a home that is only electing a leader must get the mark, or the backup would mix two histories.
