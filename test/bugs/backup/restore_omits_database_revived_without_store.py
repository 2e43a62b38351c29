"""`range recover` on a node without the store returns a deleted database. It takes commits and snapshots, which `backup restore` then omits with exit status 0.

The node has its store again before those commits.

Promise (docs/operations.md, After a recovery): a database whose tombstone is in the backup store stays deleted. docs/backup.md: a restore of the fleet
has each live database with its acknowledged snapshots.

Cause: the recovery cannot read the tombstone, and nothing applies it when the store returns. judgeTombstone in internal/backup/tombstones.go gives
verdictDeleted for the cluster's own tombstone of that ID, although the database has later changes. CONTROL=1 recovers with the store.
"""
import os

from backup_helpers import run_restore
from cluster import IS_CONTROL, Cluster, run_case, wait_until
from operator_steps import replace_flag, stop_node, wait_until_leaderless, wait_until_replicated
from recovery_plan_steps import create_database, insert_rows, read_digest, run_command, wait_until_restorable


def check():
    with Cluster("--query-nodes", "1") as cluster:
        store = os.path.join(cluster.directory, "backup")
        wait_until_replicated(cluster)
        create_database(cluster, "shop", 1)
        wait_until_restorable(cluster)
        survivor, *lost_nodes = cluster.get_nodes("storage")
        cluster.kill_node(survivor)
        assert cluster.call_admin("DELETE", "/v1/databases/shop")[0] == 204
        for node in lost_nodes:
            cluster.kill_node(node)
        cluster.restart_node(survivor, None if IS_CONTROL else replace_flag(survivor["command"], "--backup-url", "none"))
        wait_until_leaderless(cluster)
        wait_until(lambda: run_command(cluster, "range", "recover", "--accept-data-loss", "--skip-restore") == 0, 60, "the recovery")
        stop_node(cluster, survivor)
        cluster.restart_node(survivor)
        wait_until_restorable(cluster)
        if cluster.call_admin("GET", "/v1/databases/shop")[0] == 404:
            return None
        insert_rows(cluster.connect("shop"), 5)
        assert cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})[0] == 201
        expected = read_digest(cluster, "shop")
        cluster.kill_all()
        with Cluster("--query-nodes", "1") as restored:
            exit_status, report, _ = run_restore(restored, store)
            if exit_status == 0 and (actual := read_digest(restored, "shop")) != expected:
                return f"`backup restore` exits with 0 and {report}, and shop has {actual}, expected {expected}"
    return None


run_case(check)
