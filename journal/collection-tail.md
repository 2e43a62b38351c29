# First queries during a garbage collection

## Problem

On [an eighth of the fleet](fleet-load.md#an-eighth-of-the-fleet), a first query's p99 was 42 to 48 ms, but 204 to 573 ms in a phase in which query nodes collected a live heap of 1.2 GB.
The slowest waited about a second for their key exchange.

## Causes

1. **The queue's rate followed the scheduler's latency.** It admitted two steps per three yields on four processors. In an execution trace of a local collection, a yield took 1.9 ms on average,
   which allows 180 connections/s. Slower statements made the pools on one machine of the fleet open 1,070 connections.
2. **The node marked on four of its six processors.** It doubles its count before a long collection, but assumed that none starts while [the headroom grows](heap-headroom.md#rare-collections-on-query-nodes).
   The headroom grows by 32 MiB/s, and these nodes allocated 55 to 70 MB/s.
