# Sequences ignored table locks and DDL

**Found by** two independent testers (models) of transactions.

**How it showed.** A value was issued twice in three ways. An `INSERT` took its value and then waited for `LOCK TABLE`, under which `setval` went below it.
`nextval` passed an open `ALTER SEQUENCE ... RESTART`. And a `setval` or `nextval` after any other `ALTER SEQUENCE` survived the rollback.

**Cause.** An allocation took no lock and waited for none, and only `RESTART` gave the transaction a state of its own.

**Fix.**

- An insert takes `ROW EXCLUSIVE` on its table and on the sequence with its allocation, and holds them until it ends. Merely waiting would leave
  the time between the allocation and the commit open.
- DDL locks the sequence, and any other `nextval` or `setval` waits for it without holding a lock, which would make a block count as a writer.
  Outside home, the allocation comes first and the check at home second, so DDL that is granted later sees the value.
- Every option but `OWNED BY`, and a change of an identity column's type, copies the state to a new ID. No validation covers that read, so the
  transaction conflicts if it loses the lock.

**Cost.** An insert with a sequence value holds two entries in the lock table, and DDL on its table waits for it. If the sequence is outside the home range, an allocation
needs one more round trip. A contended upsert needs one more to release those locks before it joins a batch.

**Tests.** `TestSequenceChangesWaitForDDLOnTheSequence`, `TestTableLockWaitsForAnInsertThatHasItsSequenceValue`, `TestCopyOfASequenceFailsAfterALossOfItsLock`,
test/bugs/transactions/insert_takes_sequence_value_under_table_lock and nextval_passes_open_sequence_restart, and
test/bugs/transactions/sequence_change_survives_rollback.

**Second version.** A tester (a model) of the fix found three regressions and two gaps.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `ALTER SEQUENCE` of a temporary sequence gave `40001` | The state was dropped before it was read | It is read first |
| So did a block that had taken a value before another's `ALTER SEQUENCE` | The replay looked its value up by the new ID | By the OID |
| So did a block with `ALTER SEQUENCE` after a failover | Its statement was restarted, where the block needed a replay | The restart fails |
| `MERGE`, and a trigger that inserts elsewhere, took a value before the table lock | Only `INSERT` named its table, and only the last one counted | Every writing operator names its table, and the allocation locks all of them |
| A block that had lost its locks committed a value below which the sequence had been set | Nothing checked the value again | A replay and a recovery of locks compare it with the sequence, at one request each |

The same tester found that `nextval` of an OID that only a newer catalog has kept giving `XX000`; it now verifies the schema first. The tests are test/bugs/transactions/alter_temporary_sequence_fails,
alter_sequence_fails_block_with_value, alter_sequence_block_fails_after_failover, merge_takes_sequence_value_under_table_lock, replay_keeps_sequence_value_after_table_lock and
internal_error_keeps_stale_schema.

The script of the rolled-back `ALTER SEQUENCE` expected 100 quick calls of `nextval` to leave no gap, which a busy sequence does not promise, and failed in 3 of 50 runs.
Traces of three such failures showed the new cluster's placement at work. In two, it transferred the leadership of the sequence's range, which skipped the reserved values.
In the third, it split that range repeatedly. The reservation survived, but two values were skipped, probably by allocations that were resent when a split ended their leadership.
b8828e1 leaves such gaps too. It now reaches that state by `setval`, and still fails at b8828e1.
