"""A restart of the storage node after 13 minutes of a clone's first base image loses the history of that time. Takes 15 minutes.

Promise: docs/restore.md: any moment of the restore window. CONTROL=1 omits the restart.
"""
from cluster import run_case
from first_image_steps import check_history_after_fault


def restart_cluster(_, cluster):
    cluster.kill_all()
    cluster.start()


run_case(lambda: check_history_after_fault(restart_cluster))
