"""Promise: every commit reaches the store within 10 s.

The store answers each request after 300 ms, and 6,000 databases each commit 10 bytes beside snapshots. CONTROL=1 leaves out the latency.
"""
from cluster import run_case
from store_latency_steps import check_small_commits

run_case(lambda: check_small_commits(database_count=6000, row_size=10, latency_seconds=0.3))
