# Huge pages for resident memory

## Problem

On VMs at the fleet's load, both kinds of node had flat profiles, with samples on the first load from each object. A query node then has thousands of sessions
and a heap of gigabytes, and a TLB miss under nested paging walks two page tables. [Allocating from huge pages](first-query.md) had been removed, because one fault took up to 26 ms.

## Design

A busy node calls `MADV_COLLAPSE` on the regions that are already resident, for a tenth of the time. That covers Pebble's C memory too, adds at most a sixteenth to the resident size,
and causes no fault in a request.

A collapse blocks the region while it copies, and most of that time is the hypervisor's fault on the new page. So the thread first touches and frees a huge page of its own, which the kernel then reuses.
On a busy virtual machine that took a collapse's median from 10.7 to 3.8 ms, and in a second run from 4.1 to 2.5 ms.

## Gain

CPU µs per operation, with the methods of [fleet-cost.md](fleet-cost.md):

| Load | Small pages | Huge pages |
| --- | --- | --- |
| 10 + 5 VMs, heaps of 2.5 GB, collapsed from outside: three query nodes | 200, 196, 260 | 171, 179, 190 |
| The same run: five storage nodes, mean | 210 | 197 |
| 10 + 5 VMs, as built, with the smaller [headroom](heap-headroom.md): all nodes | 359, 362 | 378 while it collapses, then 348 |
| Testbed, app mix, seconds 3 to 7 of a new cluster | 270, 286, 276 | 294, 278, 291 |
| Testbed without a delay, 64 clients in a closed loop, seconds 5 to 10 | 261, 248, 242 | 257, 245, 228 |

It saves 4 to 11% under lasting load, and costs about 4% in the first seconds. While it collapses, the noisy test's first query had a p99 of 30 to 37 ms, against 23 to 40 without it.

**Wrong guess:** 40%, from one VM's first result. That VM had also become faster.
