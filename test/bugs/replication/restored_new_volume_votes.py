"""A node that returns with an old disk catches up before it votes.

The snapshot is restored to a new volume, and no witness is left. restored_volume_steps.py has the steps.
"""
from cluster import run_case
from loop_disks import enter_mount_namespace
from restored_volume_steps import check_restored_volume

enter_mount_namespace()
run_case(lambda: check_restored_volume(is_in_place=False))
