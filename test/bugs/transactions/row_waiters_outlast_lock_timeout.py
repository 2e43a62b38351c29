"""After a few deadlocks, 100 blocks that wait for one row delay a block that reads another table by less than 3 s.

Promise (docs/transactions.md, Locks): where PostgreSQL would not wait, a reader continues after about 1 s.

With CONTROL=1 the waiters are autocommit statements.
"""
from cluster import run_case
from row_waiter_steps import check_unrelated_read

run_case(lambda: check_unrelated_read(max_wait_seconds=3))
