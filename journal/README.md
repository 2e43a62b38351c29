# Journal

Each entry records one design decision: the problem, the options with their numbers, and what failed. An entry describes the code
of its time. The [manual](../README.md#documentation) describes the present.

## Transactions

- [Commit protocol: presumed abort, write buffer on the query node](commit-protocol.md)
- [Locks for transaction blocks](locking.md)
- [Carrying the lock table through a leader change](lock-handover.md)
- [One concurrency limit, and proportional update locks](concurrency-limit.md)
- [Queues, the order of waiters, and a limit that views cannot dilute](queues-and-lock-order.md)
- [Row templates: an insert with a sequence in one request](row-templates.md)
- [Ordering a block before a later writer: modeled, and not built](reordering-blocks.md)
- [The transaction runner](transaction-runner.md)
- [Transaction states as enumerations](transaction-states.md)
- [Contention between transaction blocks](explicit-transactions.md)
- [Server-side retry](server-side-retry.md)
- [One replay, with new sequence values and clock readings](single-replay.md)
- [Constraints: conditions of the commit, and cascades level by level](constraints.md)
- [One hot row through many query nodes](hot-row-forwarding.md)
- [Heap headroom](heap-headroom.md)
- [First queries during a garbage collection](collection-tail.md)
- [Huge pages for resident memory](huge-pages.md)
- [The cost of an operation in the fleet: each mechanism by itself](fleet-cost.md)
- [Batching updates of a hot row on the query node](hot-row-batching.md)
- [The cost of a single-row update](single-row-update.md)
- [Small updates of wide rows](wide-row-updates.md)
- [One database's inserts on all of its leader's cores](parallel-inserts.md)
- [No request waits behind another's disk read](disk-reads.md)
- [Bulk writes: intents in chunks, resolved after the reply](bulk-writes.md)

## Storage and replication

- [Multi-version storage: latest value in place, history by epoch](multi-version-storage.md)
- [Row format: every column in the value, tagged by column ID](row-format.md)
- [A cache of scanned spans at the leader](scan-cache.md)
- [A read cache on query nodes](read-cache.md)
- [Filters and projections in storage, as a hint](scan-pushdown.md)
- [Following joins inside storage](storage-joins.md)
- [Reclaiming space in bounded pieces](bounded-compaction.md)
- [Scrubbing, and the repair of corrupt replicas](scrubbing.md)
- [The structure of the multi-Raft store](replica-store.md)
- [The Raft log and the cost of a write](raft-log.md)
- [The cost of a small write in storage](write-cost.md)
- [Elections and durability](election-durability.md)
- [Quorum-confirmed reads against leases](read-confirmation.md)
- [Failure detection](failure-detection.md)
- [Continuous backup](backup.md)
- [Manifests of the backup](backup-manifests.md)
- [One backpressure rule for the backup](backup-lag.md)
- [A fixed limit on the backup's backlog](backup-backlog-limit.md)
- [The uploader's throughput rises with its backlog](backup-throughput.md)
- [One change feed](change-feed.md)
- [The backup store as a replicated setting](backup-store-setting.md)
- [Loading a state: restores, clones and templates](restore.md)

## Placement and scale

- [Placement without a master](placement.md)
- [Placement acts on harm](placement-by-harm.md)
- [One figure for a disk's headroom](disk-headroom.md)
- [Slow nodes, by comparison with their peers](slow-nodes.md)
- [One large range per large database](large-ranges.md)
- [Group commits and joins in a split database](split-group-commit.md)
- [Replica groups, degraded nodes and forced recovery](replica-groups.md)
- [Cells: primaries, and steering by a generated map](cells.md)
- [Recovery as one durable plan](recovery-plan.md)
- [Where the range map lives](routing-directory.md)
- [The stall of an overloaded node](overloaded-node.md)
- [The cost of creating a database](database-creation.md)
- [Bottlenecks of large clusters](scale.md)
- [Timeouts of the app mix at high load](fleet-timeouts.md)
- [Affinity of databases to query nodes, and the round trips of a login](query-node-affinity.md)
- [Steering connections by health and load](steering.md)
- [The gateway: a design, not yet built](gateway.md)
- [Deployment defaults](deployment.md)
- [The cluster version, and settings that every node holds](cluster-version.md)
- [Splits and leadership transfers under load](handovers.md)

## Isolation and budgets

- [Isolation: the causes of the tails, and what each mechanism gains](isolation.md)
- [Budgets that apps survive](budgets.md)
- [Autoscaling budgets](autoscaling-budgets.md)
- [Containment: code that does not meter itself](containment.md)
- [CPU scheduling: slots, and yielding through the network poller](cpu-scheduling.md)
- [Light tenants behind a backlog of the slots](slot-starvation.md)
- [One scheduler: a model and a plan](one-scheduler.md)
- [Overload of a node: a self-clocking gate](overload-gate.md)
- [Admission of connections](connection-admission.md)
- [Stable overload: late refusals, health, and creation without the system range](stable-overload.md)
- [Known mistakes of multi-tenant databases](known-mistakes.md)

## Cost per request

- [The cluster's CPU time: roofline, and the growth since `540daa6`](cpu-profile.md)
- [The query node's cost per statement](query-node-hot-path.md)
- [Cache misses of a statement](cache-misses.md)
- [An event loop on the query node](event-loop.md)
- [How many processors a node uses](processor-count.md)
- [Request rounds, and the event loop's queue](request-rounds.md)
- [Send windows, and delays from the round trip](send-windows.md)
- [The node-to-node transport](transport.md)
- [The encoding of storage requests](request-encoding.md)
- [Idle connections without a stack](idle-connections.md)
- [Logins of HTTP requests](http-logins.md)
- [PBKDF2 iterations of password verifiers](password-iterations.md)
- [Where an idle database's first query spends its time](first-query.md)

## SQL

- [Query planning without statistics](query-planning.md)
- [A started query keeps its settings, catalog and snapshot](started-queries.md)
- [Policy functions: remember results, and batch their reads](routine-memo.md)
- [Query execution: registers, closures and pooled instances](query-execution.md)
- [Statements whose time grew faster than their input](superlinear-statements.md)
- [Search indexes: one entry per term and row](search-indexes.md)
- [The catalog: one compact record per object, in sorted slices](catalog-format.md)
- [Filters and security levels](security-levels.md)
- [Roles and row-level security](roles.md)
- [Keys and the target list](target-lists.md)
- [Privileges, and tagged fields in catalog records](privileges.md)
- [Stored expressions: canonical SQL text, printed by binding it again](stored-expressions.md)
- [Stored text names functions by OID](binding-by-identity.md)
- [DDL on existing rows: one transaction, new index IDs](ddl-on-rows.md)
- [Temporary tables: a transaction wrapper over query node memory](temporary-tables.md)
- [PL/pgSQL: an own parser, and closures over a frame](plpgsql.md)
- [Value representation](value-representation.md)
- [Collations and time zone rules](collations-and-time-zones.md)
- [Linguistic collations](linguistic-collations.md)
- [Importing PostgreSQL databases](import.md)
- [Regular expressions](regular-expressions.md)
- [Full-text search and extension types](full-text-search.md)
- [Aggregates on several goroutines](parallel-aggregation.md)

## Tests and measurements

- [The independent history check](independent-check.md)
- [A whole cluster in virtual time](cluster-simulation.md)
- [Differential testing](differential-testing.md)
- [Tests that do not depend on timing](test-reliability.md)
- [Review of loosened tests](loosened-tests.md)
- [The workload generator](workload-generator.md)
- [The fleet's shape on one machine](fleet-testbed.md)
- [Loading the fleet with its backup](fleet-load.md)
- [One command for the real test](real-test.md)
- [The baseline](baseline.md)
- [Earlier benchmark runs](past-benchmarks.md)
- [Earlier runs of large clusters](scale-runs.md)
- [What the fixes after 063643c6 cost](cost-of-fixes.md)
- [Verdicts on suspected bugs](leads.md)
- [Work that was left out of a release](unreleased-work.md)

[bugs/](bugs) has one file per bug: who found it, its cause, its fix and its test.
