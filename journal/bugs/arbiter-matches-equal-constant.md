# `ON CONFLICT` inferred an index on another expression

**Found by** an independent tester (a model) of the fixes. No release has it.

**How it showed.** `ON CONFLICT ((start + interval '30 days'))` updated a row through the index on `start + interval '1 month'`. PostgreSQL gives `42P10`.

**Cause.** The [proof of implication](arbiter-needs-values.md) compared the constants inside two expressions with `=`. Equal values, such as 1.0 and 1.00, can give different keys.

**Fix.** Those constants, and parameters in their position, must have the same representation. The bound of a comparison still needs only to be equal, as in PostgreSQL.

**Cost.** None.

**Test.** `TestSQL/dml/conflict_inference`.
