# Temporary tables: a transaction wrapper over query node memory

## Problem

Migrations and reports create temporary tables. They belong to one session and must roll back with its transactions, but
need neither replication nor durability. A crashed query node must not leave them behind.

## Options

| Option | Outcome |
| --- | --- |
| Ordinary tables in a per-session schema | Not built. Each `CREATE` would take the schema lock, change the schema version and invalidate every session's plans. Cleanup after a crash would need leases. |
| A second table implementation in the executor | Not built. Every scan, index, constraint and DDL path would exist twice. |
| A `kv.Txn` that serves a reserved key range from memory, and passes the rest to storage | Chosen. |

The session overlays its temporary objects on the database's catalog. An undo log implements savepoints and statement
snapshots, and the rows are charged to the database's query memory.

## Consequences

- The executor needed almost no change. Whatever runs inside storage must exclude temporary keys: joins that storage
  follows, and single-request updates.
- The size of a temporary table is bounded by memory, where PostgreSQL spills to disk.
- A permanent object cannot depend on a temporary one, because other sessions must be able to load the stored catalog.
