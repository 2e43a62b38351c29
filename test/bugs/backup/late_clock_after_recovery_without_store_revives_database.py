"""`backup restore` exits with 0, and creates a database that a `range recover` without the store had lost, if the leader's clock was 2 minutes late at its `DELETE`.

The node has its store again at the `DELETE`, whose 404 confirms the tombstone.

Promise (docs/backup.md, Deleted databases): after `range recover`, every `DELETE` of a missing name writes a tombstone, which covers a database whose
creation was lost. docs/guarantees.md: no promise assumes synchronized clocks.

Cause: tombstone.followsRecoveryOf in internal/backup/tombstones.go needed the store's record of the recovery, so only the wall time decided.
CONTROL=1 leaves the clock right.
"""
import os

from backup_helpers import run_restore
from clock_offset import set_clock_offset
from cluster import IS_CONTROL, Cluster, run_case, wait_until
from operator_steps import replace_flag, stop_node, wait_until_leaderless, wait_until_replicated
from recovery_plan_steps import recover_without_store, wait_until_restorable

SKEW_SECONDS = 120


def check():
    with Cluster("--query-nodes", "1") as cluster:
        store = os.path.join(cluster.directory, "backup")
        wait_until_replicated(cluster)
        survivor, *lost_nodes = cluster.get_nodes("storage")
        cluster.kill_node(survivor)
        cluster.create_database("shop")
        cluster.connect("shop").execute("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
        wait_until_restorable(cluster)
        for node in lost_nodes:
            cluster.kill_node(node)
        cluster.restart_node(survivor, replace_flag(survivor["command"], "--backup-url", "none"))
        wait_until_leaderless(cluster)
        recover_without_store(cluster, "--skip-restore", "--backup-store-lost")
        stop_node(cluster, survivor)
        cluster.restart_node(survivor)
        wait_until_restorable(cluster)
        set_clock_offset([survivor["pid"]], 0 if IS_CONTROL else -SKEW_SECONDS)
        wait_until(lambda: cluster.call_admin("DELETE", "/v1/databases/shop")[0] == 404, 60, "the confirmation of the deletion")
        set_clock_offset([survivor["pid"]], 0)
        wait_until_restorable(cluster)
        cluster.kill_all()
        with Cluster("--query-nodes", "1") as restored:
            exit_status = run_restore(restored, store)[0]
            if restored.call_admin("GET", "/v1/databases/shop")[0] != 404:
                rows = restored.connect("shop").execute("TABLE item").fetchall()
                return f"`backup restore` exits with {exit_status}, and the deleted database returns {rows}"
    return None


run_case(check)
