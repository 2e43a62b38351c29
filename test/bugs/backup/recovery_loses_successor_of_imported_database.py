"""`range recover` loses a live database that the backup has whole, if its name had belonged to a database from `backup restore`.

A cluster that is 5 h old creates `shop`, and is restored into a new one. There `shop` is deleted and created again while one node is down. The recovery from that
node exits with 1: database "shop" is lost: a rollback or a forced recovery leaves in doubt whether a tombstone of this name covers the database.

Promise (docs/operations.md, Recover lost ranges): a database whose backup is newer than the survivor is restored.

Cause: tombstone.followsRecoveryOf took the imported ID for a version of this cluster. It lies in the hour above the version of the running recovery, so the tombstone
counts as a deletion after that recovery, although it precedes both that and the database's creation. CONTROL=1 leaves the source's clocks unchanged.
"""
import os
import time

from backup_helpers import run_restore
from clock_offset import advance_all_clocks
from cluster import Cluster, IS_CONTROL, run_case
from operator_steps import wait_until_leaderless, wait_until_replicated
from recovery_plan_steps import create_database, read_digest, run_command, wait_until_restorable

SOURCE_AGE_SECONDS = 5 * 3600


def check_recovery(cluster):
    wait_until_replicated(cluster, min_range_count=17)
    wait_until_restorable(cluster)
    survivor, *lost_nodes = cluster.get_nodes("storage")
    cluster.kill_node(survivor)
    assert cluster.call_admin("DELETE", "/v1/databases/shop")[0] == 204
    create_database(cluster, "shop", 7)
    expected = read_digest(cluster, "shop")
    wait_until_restorable(cluster)
    for node in lost_nodes:
        cluster.kill_node(node)
    cluster.restart_node(survivor)
    wait_until_leaderless(cluster)
    time.sleep(5)
    exit_status = run_command(cluster, "range", "recover", "--accept-data-loss")
    if (actual := read_digest(cluster, "shop")) != expected:
        return f"`range recover` exits with {exit_status}, and shop has {actual}, expected {expected}"


def check():
    with Cluster("--query-nodes", "1") as source:
        wait_until_replicated(source, min_range_count=17)
        advance_all_clocks(source, 0 if IS_CONTROL else SOURCE_AGE_SECONDS)
        time.sleep(5)
        create_database(source, "shop", 3)
        assert source.call_admin("POST", "/v1/databases/shop/snapshots", {})[0] == 201
        source.kill_all()
        with Cluster("--query-nodes", "1") as cluster:
            assert run_restore(cluster, os.path.join(source.directory, "backup"), "--skip-snapshots")[0] == 0
            return check_recovery(cluster)


run_case(check)
