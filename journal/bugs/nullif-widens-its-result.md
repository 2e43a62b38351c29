# `NULLIF` widened its result

**Found by** an independent tester (a model) of applications' SQL.

**How it showed.** `nullif(date, timestamp)` was a timestamp, and `nullif(real, 0)` a `double precision`.

**Cause.** PostgreSQL compares those types with operators of mixed types. Here the first operand is cast, and it is also the result.

**Fix.** The result is cast back. Stored text spells that cast out and is bound as before, so that an existing index keeps the type of its entries.

**Failed attempt.** The cast from `timestamptz` back to `timestamp` shifted a local time that the zone skips. That comparison now casts its own operand.
A tester of the fix found that `ON CONFLICT` no longer inferred a released index, which lacks the cast. The inference now ignores it.

**Cost.** An existing view keeps its column's type. One that computes with `nullif(timestamp, timestamptz)` now gives PostgreSQL's values.

**Tests.** `TestSQL/ddl/stored_types` and test/bugs/operations/upgraded_nullif_index_is_no_arbiter.
