# An SQL function inferred an arbiter from a parameter

**Found by** the model that fixed it, from the manual's lists of differences and a comparison with PostgreSQL 17.

**How it showed.** `ON CONFLICT ((i + n))` used the index on `i + 1` if the function's parameter `n` was 1. PostgreSQL 17 gives `42P10`.

**Cause.** [Inference](arbiter-needs-values.md) used every parameter, but PostgreSQL plans an SQL function without their values.

**Fix.** Such a function drops the steps of a proof that read a parameter. No cost.

**Not changed.** A prepared statement or PL/pgSQL gets PostgreSQL's result for a custom plan. PostgreSQL ran `(i + $1)` with the argument 1 until it tried a generic plan, after
five executions, and gave `42P10` from then on.

**Test.** `TestSQL/dml/conflict_deferrable_arbiter`.
