# `ON CONFLICT` missed an index with a date literal

**Found by** an independent tester (a model) of stored text.

**How it showed.** `ON CONFLICT (email, coalesce(deleted_at, '1970-01-01'))` gave `42P10`, although an index had that text.

**Cause.** Stored text holds the literal as the server prints it, a statement holds it as written, and the two were compared as text.

**Fix.** The inference compares their values.

**Open.** Sessions share a plan, and the binder has no time zone, so the statement's literal is read in UTC. In another time zone, a `timestamptz` literal must name its offset,
or `42P10` remains.

**Tests.** `TestSQL/ddl/stored_types`. Expected to fail: test/bugs/sql/conflict_inference_ignores_time_zone.
