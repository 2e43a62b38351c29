# Escalated row locks hit the wrong transactions

**Found by** two independent testers (models) of transactions.

**How it showed.** While other databases filled a node's lock memory, a claim of 100 jobs locked the whole table, so `SKIP LOCKED` and `NOWAIT` reported free rows as
locked. And an update that waited for an idle block's bulk update got `55P03` after 5 s, where PostgreSQL waits.

**Cause.** The node's total escalated every transaction above 16 KiB. An escalated row lock counted as one that PostgreSQL would not hold.

**Fix.** A full node limits each database to 1 MiB, and halves that with every further 8 MiB, so the largest holders are escalated first. An escalated row lock makes
the lock or the write of an existing row wait as a precise one does. A sibling was read and not reproduced: a read whose lock was escalated to the whole database
now repeats if any index has changed since its snapshot, because later reads there take no lock.

**Cost.** A node's locks can take about 120 MiB in place of 64 MiB. A writer of a row that the bulk update did not touch waits until that block ends, where it used to fail.

**Tests.** test/bugs/transactions/neighbor_locks_hide_free_rows and test/bugs/transactions/wait_for_bulk_update_ends_with_55P03.
