"""`range recover` keeps the unsaved commits of a split database's other ranges in `NAME-unsaved-*`, if the home range's survivor is outdated.

See docs/operations.md, Recover lost ranges. CONTROL=1 keeps the home range's third node running.
"""
from cluster import run_case
from survivor_steps import check_rows_outside_home

run_case(lambda: check_rows_outside_home(loses_home=False))
