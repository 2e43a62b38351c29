# `pg_trigger_depth()` did not count a referential action

**Found by** a comparison of random writes under triggers with PostgreSQL 17.

**How it showed.** A `BEFORE` trigger or a `WHEN` clause that tests `pg_trigger_depth()` to tell a cascade from a direct write took the cascade for a direct write.

**Cause.** PostgreSQL runs each action in a trigger of its own, and baltradb in the statement's queue.

**Fix.** An action raises the depth by one while it writes.

**Test.** `TestSQL/dml/cascade_trigger_depth`.
