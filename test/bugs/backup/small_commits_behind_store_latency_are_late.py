"""Promise: every commit reaches the store within 10 s.

The store answers each request after 100 ms, and 2,000 databases each commit 12 kB beside snapshots. CONTROL=1 leaves out the latency.
"""
from cluster import run_case
from store_latency_steps import check_small_commits

run_case(lambda: check_small_commits(database_count=2000, row_size=12_000, latency_seconds=0.1))
