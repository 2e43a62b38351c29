# A deferrable arbiter failed the whole statement

**Found by** the model that fixed it, from the manual's lists of differences and a comparison with PostgreSQL 17.

**How it showed.** `ON CONFLICT (i)` gave `55000` if `i` had a plain and a later deferrable unique index. PostgreSQL takes the action if the plain one has a conflict.

**Cause.** The binder refused each inferred or named deferrable arbiter. PostgreSQL fails when a row reaches it.

**Fix.** These arbiters follow the rule of `DO NOTHING` without a target. No cost.

**Test.** `TestSQL/dml/conflict_deferrable_arbiter`.
