# A loop lost its snapshot at the commit of a nested `DO`

**Found by** an independent tester (a model) of the clients.

**How it showed.** The loop continued its scan in the new transaction, so it skipped deleted rows and visited its own inserts without end.

**Cause.** A loop is buffered only if its routine can end the transaction, and the parser did not count `DO`.

**Fix.** It counts one whose body mentions `COMMIT`, `ROLLBACK` or `CALL`. Counting every `DO` buffered large loops needlessly (test/bugs/sql/nested_do_makes_loop_buffer_all_rows).
A dynamic statement [cannot end the transaction](dynamic-call-ends-transaction.md), so no other form remains.

**Tests.** `TestSQL/plpgsql/nested_transaction_ends` and test/bugs/sql/loop_loses_snapshot_at_commit_of_nested_do.
