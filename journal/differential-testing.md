# Differential testing

[sql.md](../docs/sql.md#generated-statements) has the commands and the results.

## The generator emits only statements with one correct outcome

A comparison that tolerates differences hides bugs, so the generator avoids nondeterminism instead. A `LIMIT` follows a total
order. Columns whose equal values print differently, such as `1.0` and `1` or `'a'` and `'A'` of `citext`, are not returned
as group keys, and their `min` and `max` are normalized. The one tolerance is which of several violated constraints a write
reports. An earlier one for the type modifier of `CASE` and `COALESCE` was removed: the differences came from PostgreSQL's planner,
and vanish when the modifier is compared with PostgreSQL's answer to `Describe`.

## One large table

The first generator had only tables of a few dozen rows. They fit in one reply and one commit, so the code that resumes a scan, filters
or aggregates in storage, or commits in stages was barely reached. Larger tables everywhere would make generated joins too slow, so
`scan.go` adds one table that is joined only on an equality.

## Replicated clusters are optional

A run on clusters of processes takes longer than one in process. The default test therefore runs in process, and
`-cluster` is for a run on fresh seeds before a release.

## Large transactions that also change the schema

A throwaway generator mixed bulk writes, DDL and savepoints in blocks on 30,000 skewed rows, with foreign keys and GIN indexes. About
13,000 statements gave no wrong row, but two `COMMIT`s never ended, and held back every request of their database. A schema change
holds requests back from its version to its decision. In between, the commit iterates over its writes to validate foreign keys, and after
5 ms of that its meter reports the cost to home. That report waited for its own commit. A report reads nothing, so it no longer
waits. The simulation missed this because its meters have no budget, and so never report.
