"""`backup restore` exits with 0, and creates a database whose name was deleted after a `range recover` without the store. All clocks are right.

The survivor has missed the deletion of `shop` and the creation of its successor. The `DELETE` after the recovery reaches the node while it has no
store, and a `GET` with 404 confirms it once the store is back.

Promise (docs/backup.md, Deleted databases): that 404 confirms the deletion, and no restore creates the database again from that cluster's backup.

Cause: the deletion only repeated the tombstone of the predecessor, whose ID is below the lost successor's versions. Only deleteAbsentDatabase
wrote a tombstone with the deletion's own version in a recovered range. CONTROL=1 confirms with a second `DELETE`.
"""
import os

from backup_helpers import run_restore
from cluster import IS_CONTROL, Cluster, run_case, wait_until
from operator_steps import replace_flag, stop_node, wait_until_leaderless, wait_until_replicated
from recovery_plan_steps import create_database, read_digest, recover_without_store, wait_until_restorable


def check():
    with Cluster("--query-nodes", "1") as cluster:
        store = os.path.join(cluster.directory, "backup")
        wait_until_replicated(cluster)
        create_database(cluster, "shop", 1)
        wait_until_restorable(cluster)
        survivor, *lost_nodes = cluster.get_nodes("storage")
        cluster.kill_node(survivor)
        assert cluster.call_admin("DELETE", "/v1/databases/shop")[0] == 204
        create_database(cluster, "shop", 2)
        wait_until_restorable(cluster)
        for node in lost_nodes:
            cluster.kill_node(node)
        cluster.restart_node(survivor, replace_flag(survivor["command"], "--backup-url", "none"))
        wait_until_leaderless(cluster)
        recover_without_store(cluster, "--skip-restore", "--backup-store-lost")
        deletion_status = cluster.call_admin("DELETE", "/v1/databases/shop")[0]
        stop_node(cluster, survivor)
        cluster.restart_node(survivor)
        wait_until(lambda: cluster.call_admin("DELETE" if IS_CONTROL else "GET", "/v1/databases/shop")[0] == 404, 60, "the confirmation of the deletion")
        wait_until_restorable(cluster)
        cluster.kill_all()
        with Cluster("--query-nodes", "1") as restored:
            exit_status = run_restore(restored, store)[0]
            if (digest := read_digest(restored, "shop")) != 404:
                return f"after a `DELETE` with {deletion_status}, `backup restore` exits with {exit_status}, and shop has {digest}"
    return None


run_case(check)
