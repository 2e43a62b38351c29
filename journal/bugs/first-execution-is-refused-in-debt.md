# A debt refused the first execution of a cheap text

**Found by** an independent tester (a model).

**How it showed.** In the debt of an expensive statement, asyncpg's first read by key of a row with an array of an enum got `53400`.

**Cause.** asyncpg first runs a recursive query on the catalog. The whole connection cost 74 RU with cached plans, and about 500 RU without. Parsing and planning each exceeded 200 RU, so they were refused as expensive.

**Fix.** In a debt, a statement that parses or plans is admitted as cheap up to 1,000 RU, for the first three expensive uses of its text. It is still charged as expensive.

**Cost.** A runaway's first three starts of each text can cost 1,000 RU in place of 200.

**Tests.** `TestCompilationAllowanceIsBoundedInCostAndCount`, test/bugs/containment/asyncpg_key_read_is_refused_in_debt.
