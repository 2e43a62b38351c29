# The gateway: a design, not yet built

## Problem

[Names](steering.md) move only new connections. Three failures remain. The figures of the last two are inherited.

| Failure | Figure |
| --- | --- |
| A pool stays on a slow or overloaded node | In the model of steering.md, the app mix's p99 stays at 208 ms, and returns to 9 ms once sessions move. |
| A deployment cuts every app | One rolling restart cut 40 of 40 apps, and a node-postgres app without an error listener exited. |
| A stall becomes a login storm on the nodes that have stalled | 1.3 s without a primary caused 11,500 logins of 0.7 ms each. |

A gateway saves no CPU time: forwarding costs at least 20 µs per operation, and steering saves 18 to 28 (inherited). Its budget is 30 µs.
It also adds a hop to each statement, so **it must win the real test against names before it becomes the default.**

## What crosses the link

| Option | Finding, by argument |
| --- | --- |
| One backend socket per client, as HAProxy and Neon's proxy have | Four system calls per operation, and no batching. HAProxy took 60 µs. |
| Transaction pooling, as in PgBouncer | It shares sessions, which cost little here, and it loses their state silently. |
| The gateway parses SQL to track the state | A function can take an advisory lock or run `SET`. Only the session knows. |
| **PostgreSQL's messages in multiplexed streams; the session exports its own state** | Chosen. The gateway reads only message types and lengths. |

A gateway has one `peer` connection to each query node for each of its network threads, in a new `rpc.LaneSessions`. Frames are one-way `rpc` messages of a new
method, which needs a cluster version. They keep their order, and those that are queued during a write leave together. Each starts with its kind and a stream ID, which the gateway never reuses.
**A stream belongs to one connection, and ends with it.** Nothing is retransmitted, so nothing runs twice.

| Frame | From | Content |
| --- | --- | --- |
| `Open` | Gateway | User, database, client address, startup parameters, transport; for a move or a recovery, also the `SessionState` |
| `Verifiers` | Node | The salts, iteration counts and keys for this user, real or mock |
| `Authenticated` | Gateway | The hash of the verifier that the client has proven |
| `Data` | Both | Up to 32 KiB of protocol bytes. The node's has a trailer with the number of `ReadyForQuery` messages so far, `isMovable` and `hasPinnedState`. |
| `Credit` | Both | Bytes consumed. It travels with other frames, unless half of the window is used. |
| `Checkpoint` | Node | The changes of the `SessionState`, before the `ReadyForQuery` that they precede |
| `Cancel` | Gateway | The number of the request to cancel |
| `Close` | Both | The reason. The node replies once the session has released everything. |

On the node, a stream replaces the socket under `pgwire`'s connection, whose message loop stays as it is. The link's reader makes the session runnable in the event loop,
as it does for a reply from storage. So the node's two system calls per operation become two per batch, which is what has to pay for the gateway.

**Backpressure.** Each stream has a window of 64 KiB each way, which grows to 1 MiB for `COPY` and large results while the gateway's memory account allows. The gateway stops reading
a client without credit, and a session without credit waits as it does for a full socket today. The link's reader never blocks. An idle stream holds no buffer.

## Logins

TLS, SCRAM with channel binding, and the `ingress` queue move to the gateway. `pgwire`'s startup code is shared, behind an interface that `sql.Login` and a stream both implement.

1. After the startup message, the gateway chooses a node with `steering.View.ChooseNodes` and sends `Open`. The node calls `StartLogin`, while the client gets the list of mechanisms and answers it.
2. The gateway runs SCRAM against `Verifiers`. The node makes the mock ones, so a missing database looks the same as today.
3. The gateway sends `Authenticated`, and holds the client's bytes until then. The node compares that hash with the header that it has read from home, and only then calls `OpenSession`.

A verifier cache on the gateway can take storage out of step 2 for a database that has sessions. It is not a proof: step 3 still gives `28P01` after a change of the password. A stale entry fails a
right password, because SCRAM has fixed the salt by then, so every failure drops the entry. Build the cache last, and only if a stalled primary still causes a storm.

Of a first query's nine round trips, five now end at the gateway, and the others get one more hop: about 11 in all, or 23 ms in place of 19 at 2 ms each. A gateway that is slow has the tail that a
slow query node has today. So gateways run a `steering.Reporter` too, and their common name is answered by `ChooseAnyNodes` over them. Affinity ports are accepted, and ignored.

`POST /sql` is a stream that lasts one request, and carries the password for the node's cached check. A WebSocket is an ordinary stream. A query node's own ports stay.

## Movable state

| State | Treatment |
| --- | --- |
| Database, incarnation, login role, whether the password was the read-only one | In `SessionState`. The new node refuses another incarnation with the error that the old session would get, and a suspended database. A changed password does not end a session, as today. |
| Settings, with `role`, `session_authorization` and the values that `RESET` restores | In `SessionState`, as names and texts. They are installed without a new check of privileges, because PostgreSQL does not repeat one either. |
| Prepared statements of `Parse` and of `PREPARE`, and the unnamed one | Name, text, parameter types, the settings that parsing read, and the result's description. Each is compiled at its first use, and a changed description gives `0A000`, as after DDL today. |
| `currval`, `lastval`, the seed of `setseed`, the start time | In `SessionState` |
| Process ID and cancel key | The gateway's, so `pg_backend_pid()` is constant |
| An open transaction, portal or `COPY`; unanswered requests | Not movable now |
| Session advisory locks, temporary objects, `WITH HOLD` cursors, `LISTEN`, a state above 1 MiB | Pinned: the session stays until it drops them |

A test lists every field of `sql.Session`, `command.Executor` and `transaction.Session` by reflection, and fails unless each is declared as exported, pinning or scratch. That keeps a later feature from losing state silently.
`SessionState` is a tagged record with a list of required tags. A node that lacks one refuses the `Open`, and the session stays where it is.

| When the state leaves the node | Finding, by argument |
| --- | --- |
| On request, before a move | It costs nothing in between, but a crash or a frozen node loses every idle session, and a move waits for the slow node. |
| **With each change, before `ReadyForQuery`** | Chosen. Most transactions change nothing, and send no checkpoint. The gateway interns statement texts by hash, so a pool stores each once. |

Transaction-local settings never appear in a checkpoint. `currval` changes with most inserts, and takes about 16 bytes then. The unnamed statement is replaced by most of node-postgres's queries, so the
checkpoint refers to the gateway's copy of the last `Parse` message, and does not echo it.

## Moves

A session keeps one random seed. When a client's bytes arrive, no request is unanswered, and the last trailer has `isMovable`, the gateway repeats the choice, at most once a second. If it differs:

1. It sends `Open` with the state to the new node, and holds the client's bytes. The open reads the header, which is one round trip to home.
2. If that succeeds, it sends the bytes there, and `Close` to the old node, without waiting for the reply. The old session is idle and holds nothing, so both may exist for a moment.
3. If it fails for a reason of the node, such as `53300`, or takes over 100 ms, the bytes go to the old stream, and the session does not try again for 10 s.

Idle sessions move only when they are used, so a change of the view causes no burst. A draining node closes its movable idle streams, which the gateway then holds without a node.
Its pinned sessions get `57P01` at the drain's timeout, which becomes a flag. A read after a move sees the session's earlier commits, because no guarantee depends on the node.

A session without a node is missing from `pg_stat_activity` and `pg_terminate_backend`, unless gateways answer `rpc.MethodSessions` for those. They do so, which also lets `EndSessions` reach them.
The gateway enforces `idle_session_timeout`, and a database's connection limit, because a move must not turn an accepted connection into an error.

Two things are to be fixed in the policy first. A change of the set of nodes or of a cell's zone shifts many buckets, so the gateway limits the moves that only affinity asks for to 1% of its sessions per second.
And `Health.Utilization` counts only the process, so on a machine with other load the regulator's gain is too high near saturation.

## Cancellation

A process ID carries the gateway's tag, as it carries the query node's today, and `pgwire/cancel.go` forwards a request between gateways unchanged. The gateway sends `Cancel` on the stream's own connection, outside
its window, so it cannot pass the request that it names or hit a later one. If the request is still held for a move, `Cancel` follows it. `pg_cancel_backend` and `pg_terminate_backend` go to the gateway of the tag.

## Failures

A link fails after 1 s of unanswered pings. The node then rolls back and closes all of its streams' sessions.

| Session when its link or node fails | The client gets |
| --- | --- |
| Idle and movable | Nothing. Its next request opens it elsewhere from the checkpoint. |
| Idle and pinned | `57P01`, and the connection closes |
| In a transaction block, with no request unanswered | `40001` for its next request, and the status of a failed block. The new session starts in that status, from the state before the block. |
| Any request unanswered | `40003`, and the connection closes. Only the node knew whether the bytes held a commit, as a `CALL` can. Nothing is sent again. |

A block whose node is cut off from the gateway but not from storage holds its locks until that node notices, within the same second. It can never commit, because its `COMMIT` was not sent.

If a gateway crashes, its clients lose their connections, as with HAProxy. It has no SQL code, so it is deployed rarely, and drains for as long as pools need to retire their connections.
A statement that crashes its node is never repeated by the gateway, but its client may retry. So the gateway counts the crashes that each database had a request in, and confines a database with two of them to its first two nodes.

## Order of work

1. Export and import of `SessionState`, with the reflection test. Run the SQL tests with a move after every transaction, and require the same results.
2. Streams, with the login on the node, and TCP only. Measure the CPU time of both sides against direct connections. **Stop if the sum grows by more than 30 µs.**
3. Logins on the gateway, moves, cancellation and drains. Add the gateway to the simulation and to `workload verify`, with crashes of both kinds.
4. HTTP and WebSocket. Then run the real test against names, and remove HAProxy from `deploy/` if either wins.
