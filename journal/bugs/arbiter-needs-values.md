# `ON CONFLICT` missed indexes that PostgreSQL infers

**Found by** independent testers (models) of earlier fixes and of the clients.

**How it showed.** `42P10` for `WHERE status = $1`, which SQLAlchemy sends, for a `varchar IN` list after `pg_dump` and a restore, and for a
`timestamptz` literal outside UTC. In such a zone, an index with the UTC instant was inferred wrongly.

**Cause.** The binder looked for each term of the index's predicate in the statement. PostgreSQL folds constants, with the parameters and
the session's zone, and then proves an implication. Sessions share a plan here, so the binder knows neither.

**Fix.** The binder normalizes casts, negations and lists, and proves the implication for `AND`, `OR`, comparisons and `IS NOT NULL`. Where a step depends
on a parameter or a date literal, the proof is a condition, and each execution chooses its arbiters by it. A plan for each zone and each
argument was rejected, because it would defeat the plan cache. For 3,364 pairs of 58 predicates, both systems infer the same.

**Cost.** Such a statement evaluates its condition once per execution, and reports `42P10` then. A range of strings implies only an equal one.

**Tests.** `TestSQL/dml/conflict_inference`, test/bugs/sql/conflict_inference_ignores_time_zone.
