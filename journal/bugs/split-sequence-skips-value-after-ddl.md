# A sequence outside the home range skipped a value after unrelated DDL

**Found by** an independent tester (a model). 063643c6 has the bug too.

**How it showed.** In a split database, four calls of `nextval` returned 2, 4, 6 and 8, when each followed DDL on another query node.

**Cause.** The allocation precedes the check of the schema at home. When that check failed, the value was discarded, and the restarted statement allocated another.

**Fix.** The transaction keeps that allocation. Its next request for the same sequence and count uses it, if the sequence has neither been set nor issued another value since. The check at home is then repeated.

**Cost.** None without a schema change. If another session takes a value during the restart, the kept one is still skipped, as in other restarts, and the statement needs one more request.

**Tests.** `TestSchemaChangeSkipsNoSequenceValue` and test/bugs/transactions/split_sequence_skips_value_after_unrelated_ddl.
