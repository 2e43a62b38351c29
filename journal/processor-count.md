# How many processors a node uses

**Problem.** All earlier measurements gave a node two to four processors. With `baltradb dev` on 24 cores of a quiet machine,
where each node defaulted to all of them, the cluster was slower than with four each. Per second and CPU µs per operation,
medians of three alternating runs:

| `GOMAXPROCS` | Read, 32 clients | Read, 128 clients | Update, 32 clients | App mix, 128 connections |
| --- | --- | --- | --- | --- |
| 24 | 32,617, 156 | 70,559, 94 | 15,198, 220 | 51,009, 215 |
| 8 | 51,590, 98 | 108,852, 68 | 15,994, 185 | 64,552, 162 |
| 4 | 51,157, 78 | 80,793, 56 | 16,239, 160 | 60,248, 145 |

Go wakes an idle processor whenever a goroutine becomes runnable. With many idle ones, each session resumes on another core, and
the transport's flusher runs before any other frame has been queued. No fixed count is right: 4 limits the second column.

**Wrong guess.** On four cores, 2 and 4 processors had measured the same (69 and 67 µs), from which adapting the count seemed useless.

## Options

On 12 cores of a busy machine, medians of four alternating runs:

| Rule | Read, 32 clients | Read, 128 clients | App mix, 128 connections |
| --- | --- | --- | --- |
| Always 12 | 53,657, 101 | 99,884, 77 | 34,790, 232 |
| Double when one 25 ms sample is 70% busy | 72,638, 83 | 110,092, 70 | 40,288, 208 |
| Double when long work queues for a slot; add half when two 50 ms samples are 85% busy | 88,721, 65 | 93,675, 77 | 37,306, 204 |
| Always 4 | 76,939, 61 | 76,435, 68 | 40,570, 181 |

The first rule needs its low threshold so that busy slots, which are three quarters of the processors, cause growth. But each
garbage collection passes it too, and more processors use more CPU time, so the count stays high. The second rule asks the
scheduler instead, and is the one kept.

The count never falls below 4, although 1 halves the CPU time at 8 clients (76 against 157 µs): with fewer, one compaction or one
parse delays every tenant. The scheduler's slots and Pebble's compactions follow the current count, so short requests keep a free
processor while it grows. The cost is that a burst waits 50 to 100 ms for each step.
