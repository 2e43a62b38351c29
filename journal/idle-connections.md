# Idle connections without a stack

## Problem

An idle TLS connection took 43 KiB (inherited), against a target of 16. Each session kept its coroutine, whose stack had grown to 16 or 32 KiB. Every garbage collection scanned those stacks and
halved them, and the next statement grew them again. A connection also kept its largest input buffer, and `crypto/tls` its largest record.

## Options

| Option | Outcome |
| --- | --- |
| A new goroutine for each statement | Not built: its stack would grow by copying four times per statement. |
| All idle sockets in the event loop's poller | Not built: the loop [costs 9 to 28% more](event-loop.md#when-it-is-on) at a low load. |
| Kernel TLS, or a record layer of our own | Not built: the test machines lack the first, and the second would duplicate security-critical code. |
| **A session borrows a coroutine and its buffers for each batch of input** | Chosen. |

A read between statements does not wait. It returns `EAGAIN`, which `crypto/tls` treats as temporary, so a buffered record is never missed. The session's function then returns, and its coroutine goes to a pool that
hands out the most recent one. In the event loop, the socket's readiness queues the task. Go's poller needs a goroutine, so there one with a stack of 2 KiB waits and switches to the coroutine. Key exchanges and logins use the same pool.

`crypto/tls` has no way to release its buffers, so `rawio` accesses two private fields. A Go release that renames them fails every TLS test.

## Measurements

Growth of the Go heap and the stacks after two collections, for 800 libpq connections with TLS that have each run one prepared read. The collections shrink the old stacks, and kernel memory is not counted. Single runs.

| Version | Heap, KiB | Stack, KiB |
| --- | --- | --- |
| `8a6024bd` | 16.9 | 10.0 |
| Pooled coroutines and input buffers (`1e57f604`), event loop | 14.3 | 0.1 |
| The same, Go's poller | 14.3 | 1.9 |
| Pooled TLS buffers too (`b285f750`), event loop | 13.5 | 0.0 |
| The same, Go's poller | 13.2 | 2.0 |

After a message of 40 kB from a client with a post-quantum key, a connection has 13.0 KiB of heap (`TestIdleTLSConnectionKeepsNoBuffer`).

In the app mix with 1,000 sessions, the stacks fell from 33 MB to between 8 and 13. The CPU time and the latency are in [the table on headroom](heap-headroom.md#rare-collections-on-query-nodes).
**Wrong guess:** that warm stacks would save much CPU time. The change is within the noise.

## What remains

The session's structures take 4.5 KiB, its recycled transaction 2 KiB, and the TLS keys and state 3 KiB. An idle WebSocket still has four goroutines.
