"""After a few deadlocks, 100 blocks that wait for one row delay a block that reads another table by about 6 s, despite a lock_timeout of 2 s.

Promise (docs/transactions.md, Locks): where PostgreSQL would not wait, a reader continues after about 1 s.

Cause: Table.admit (internal/storage/locktable/admission.go) queues the block behind all earlier ones. Each waiter keeps its slot for
admissionTimeout (200 ms) although it merely waits for a lock. Neither optionalWaitTimeout nor lock_timeout applies to a wait for admission.

With CONTROL=1 the waiters are autocommit statements.
"""
from cluster import run_case
from row_waiter_steps import check_unrelated_read

run_case(lambda: check_unrelated_read(max_wait_seconds=3))
