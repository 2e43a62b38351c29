"""Promise (docs/operations.md): `range recover` restores the commits that only the backup has, also if a node restarts during the plan.

The store blocks the reads of the plan, while the survivor's uploader has time for a base image of its outdated state. The survivor then restarts.
CONTROL=1 neither blocks nor restarts it.
"""
import time

from cluster import IS_CONTROL, run_case
from operator_steps import wait_until_live
from recovery_plan_steps import check_blocked_recovery


def restart_survivor(cluster, survivor):
    time.sleep(6)
    cluster.kill_node(survivor)
    cluster.restart_node(survivor)
    time.sleep(3)
    wait_until_live(cluster, survivor)


run_case(lambda: check_blocked_recovery(None if IS_CONTROL else restart_survivor))
