"""A database that `range recover` restores from the backup lacks the survivor's snapshot whose deletion that backup has.

Promise (docs/operations.md): a database whose backup is newer is restored with its passwords, budget, snapshots and history.

CONTROL=1 stops the survivor after the deletion of the snapshot.
"""
import subprocess
import time

from backup_helpers import get_timestamp
from cluster import BALTRADB, Cluster, IS_CONTROL, run_case, wait_until
from helpers import wait_until_replicated
from operator_steps import wait_until_leaderless

SNAPSHOTS_PATH = "/v1/databases/shop/snapshots"


def check():
    with Cluster("--query-nodes", "1") as cluster:
        wait_until_replicated(cluster)
        *lost_nodes, survivor = cluster.get_nodes("storage")
        cluster.create_database("shop")
        cluster.connect("shop").execute("CREATE TABLE customer AS SELECT 'erased' AS name")
        snapshot_id = cluster.call_admin("POST", SNAPSHOTS_PATH, {})[1]["id"]
        time.sleep(2)
        if not IS_CONTROL:
            cluster.kill_node(survivor)
        assert cluster.call_admin("DELETE", f"{SNAPSHOTS_PATH}/{snapshot_id}")[0] == 204
        time.sleep(2)
        cluster.kill_node(survivor)
        cluster.connect("shop").execute("UPDATE customer SET name = 'later'")
        timestamp = get_timestamp()
        wait_until(lambda: (cluster.call_admin("GET", "/v1/backup")[1]["restorable_through"] or "") > timestamp, 60, "the upload")
        for node in lost_nodes:
            cluster.kill_node(node)
        cluster.restart_node(survivor)
        wait_until_leaderless(cluster)
        subprocess.run([BALTRADB, "range", "recover", "--accept-data-loss", "--data-dir", cluster.directory], check=True, timeout=120)
        assert cluster.connect("shop").execute("SELECT name FROM customer").fetchall() == [("later",)]
        if cluster.call_admin("GET", SNAPSHOTS_PATH)[1]["snapshots"]:
            cluster.create_database("preview", source={"database": "shop", "snapshot_id": snapshot_id})
            rows = cluster.connect("preview").execute("SELECT name FROM customer").fetchall()
            return f"the deleted snapshot is listed after the restore from the backup, and its clone has the rows {rows}"
    return None


run_case(check)
