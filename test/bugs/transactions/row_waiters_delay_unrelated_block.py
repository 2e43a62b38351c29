"""After a few deadlocks, 100 blocks that wait for one row delay a block that reads another table by less than 8 s (docs/transactions.md, Locks)."""
from cluster import run_case
from row_waiter_steps import check_unrelated_read

run_case(lambda: check_unrelated_read(max_wait_seconds=8))
