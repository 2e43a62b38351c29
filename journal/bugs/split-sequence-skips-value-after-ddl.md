# A sequence outside the home range skipped a value after unrelated DDL

**Found by** an independent tester (a model). 063643c6 has the bug too.

**How it showed.** In a split database, four calls of `nextval` returned 2, 4, 6 and 8, when each followed DDL on another query node.

**Cause.** The allocation precedes the check of the schema at home. When that check failed, the value was discarded, and the restarted statement allocated another.

**Attempt, undone.** 05082da2 kept that allocation for the restarted statement. That statement could first read the sequence's state, so `SELECT last_value, nextval(...)` returned one value twice
(test/bugs/transactions/nextval_returns_observed_last_value_after_ddl, from another tester, a model).

**Fix.** The restarted statement takes the kept allocation if the sequence has neither been set nor issued another value since. A read of the state, or the next statement, discards it.

**Cost.** None without a schema change. If another session takes a value during the restart, the kept one is still skipped, as in other restarts.

**Tests.** `TestSchemaChangeSkipsNoSequenceValue`, and split_sequence_skips_value_after_unrelated_ddl and nextval_returns_observed_last_value_after_ddl in test/bugs/transactions.

## Open

A statement that reads the state before its `nextval` still skips a value, because reusing it would repeat the undone attempt's wrong result.
The expected failure is test/bugs/transactions/state_read_skips_sequence_value_after_ddl.
