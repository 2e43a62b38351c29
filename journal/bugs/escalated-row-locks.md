# Escalated row locks hit the wrong transactions

**Found by** two independent testers (models) of transactions.

**How it showed.** While other databases filled a node's lock memory, a claim of 100 jobs locked the whole table, so `SKIP LOCKED` and `NOWAIT` reported free rows as
locked. And an update that waited for an idle block's bulk update got `55P03` after 5 s, where PostgreSQL waits.

**Cause.** The node's total escalated every transaction above 16 KiB. An escalated row lock counted as one that PostgreSQL would not hold.

**Fix.** A full node limits each database to 1 MiB, and halves that with every further 8 MiB, so the largest holders are escalated first. An escalated row lock makes
the lock or the write of an existing row wait as a precise one does. A sibling was read and not reproduced: a read whose lock was escalated to the whole database
now repeats if any index has changed since its snapshot, because later reads there take no lock.

**Cost.** A node's locks can take about 120 MiB in place of 64 MiB. A writer of a row that the bulk update did not touch waits until that block ends, where it used to fail.

**Regression.** A block that had deleted 20,000 absent keys made every writer of that table wait without a bound, although PostgreSQL holds no lock there.
The coordinator now records the indexes in which it has locked an existing row or written. Its heartbeats report an escalated row lock of any other index as unused, as they
do for a single absent key, so the wait ends after 5 s.

**Second fix.** One existing row or write still made the lock stand for every row of its index. A block now keeps a 32-bit hash of each key that it has written, or locked and found.
Home names up to 16 KiB of contested keys in its reply to a heartbeat, and the next heartbeat of the idle block says which of them it has used. The wait for any other ends after 5 s.
The answer decides only how a wait ends, and never whether a lock is granted, so a hash collision or an outdated answer cannot change a result.
At first home named the same 64 keys in every reply, so an update of 100 other rows still waited without a bound. Each requested lock now keeps its answer, and the next reply names the remaining keys.

**Third fix.** The hashes ended at 1 MiB, or 262,144 keys. Each full MiB now moves to a temporary file as a sorted run, which costs 4 bytes of disk per key. If that write fails, or beyond 134 million keys, a span counts
as before for every key that is not among them. A collision, which has a chance of 1 in 4,000 at a million keys, makes its writer wait until the block ends.

**Tests.** `TestWaitBehindASpanEndsOnlyForAnUnusedKey`, `TestWaitBehindASpanEndsForManyUnusedKeys`, `TestUsedKeysBeyondTheirMemoryAreKnown`, and in test/bugs/transactions: huge_block_blocks_unrelated_row, escalated_lock_blocks_unrelated_row, neighbor_locks_hide_free_rows, wait_for_bulk_update_ends_with_55P03, disjoint_absent_keys_wait and used_escalated_lock_keeps_waiters.
