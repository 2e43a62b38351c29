"""Promise: `db snapshot delete` deletes one snapshot, and an unknown ID gets 404.

With the ID `..`, the command deletes the whole database, its snapshots and its backup, and reports success. CONTROL=1
uses another unknown ID.
"""
import subprocess

from cluster import BALTRADB, Cluster, IS_CONTROL, run_case


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        cluster.connect("shop").execute("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
        snapshot_id = "unknown" if IS_CONTROL else ".."
        result = subprocess.run([BALTRADB, "db", "snapshot", "delete", "shop", snapshot_id, "--data-dir", cluster.directory], capture_output=True, text=True)
        status = cluster.call_admin("GET", "/v1/databases/shop")[0]
        if status != 200:
            return f"`db snapshot delete shop {snapshot_id}` exited with {result.returncode}, and GET /v1/databases/shop now gets {status}"


run_case(check)
