# Many expensive texts refused a new read by key

**Found by** an independent tester (a model).

**How it showed.** After 40 different expensive texts in one debt, a read by key that had not yet run got `53400`.

**Cause.** After 32 expensive texts, `statementHistory` refuses all unknown ones. That bounds a runaway whose text varies, because each start costs 200 RU.

**Fix.** Texts that may be accesses by key have a history of their own. `mayBeKeyAccess` is lexical, because a refusal precedes parsing.

**Cost.** A runaway with both kinds of text starts up to twice as many statements in one debt.

**Tests.** `TestManyExpensiveTextsSpareNewAccessesByKey`, `TestExpensiveAccessesByKeyAreBoundedSeparately`, `TestKeyAccessHasOnlyEqualitiesOnOneTable`, test/bugs/containment/many_expensive_texts_refuse_key_read.

## Open

After 32 expensive texts of one kind, a new cheap text of that kind is still refused: a read by key after filters on unindexed columns, or a small join after large ones.
The expected failure is test/bugs/containment/many_expensive_equalities_refuse_key_read. These options were not built:

- Without the rule, one client's varying runaway could use 40,000 RU/s, and the day's autoscaling in under four hours. That would refuse all reads.
- The runaway would itself use up an allowance of trial executions.
- A decision by the plan needs parsing and planning before each refusal, which is free.
