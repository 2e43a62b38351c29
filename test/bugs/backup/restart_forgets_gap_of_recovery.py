"""Promise: `backup restore` returns the state of the last snapshot.

As recovery_beside_unavailable_home, but the survivor's node restarts before the home range returns, and must still request the
base image. CONTROL=1 loses no commit.
"""
from cluster import run_case
from recovered_part_steps import check_restore_after_recovery

run_case(lambda: check_restore_after_recovery(restarts_survivor=True, gap_timeout=5))
