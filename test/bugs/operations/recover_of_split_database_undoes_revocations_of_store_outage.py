"""`range recover` of a split database undoes the deletion of a snapshot and a role's new password, if the backup store was unavailable at those.

The survivor has both changes. CONTROL=1 keeps the store, and waits for their upload.
"""
import os
import subprocess
import time

from backup_helpers import get_range_count, get_restorable_time, is_password_accepted
from cluster import BALTRADB, IS_CONTROL, Cluster, run_case, wait_until
from helpers import wait_until_replicated
from operator_steps import wait_until_leaderless

SNAPSHOTS_PATH = "/v1/databases/shop/snapshots"


def check():
    with Cluster("--query-nodes", "1", "--max-range-bytes", "1MiB") as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute("""
            CREATE ROLE app LOGIN PASSWORD 'leaked';
            CREATE ROLE unchanged LOGIN PASSWORD 'kept';
            CREATE TABLE item AS SELECT id, repeat(md5(id::text), 32) AS body FROM generate_series(1, 3000) id""")
        wait_until(lambda: get_range_count(cluster, "shop") > 2, 60, "the split")
        wait_until_replicated(cluster)
        kept_id, deleted_id = (cluster.call_admin("POST", SNAPSHOTS_PATH, {})[1]["id"] for _ in range(2))
        store = os.path.join(cluster.directory, "backup")
        if not IS_CONTROL:
            os.rename(store, store + ".unmounted")
            open(store, "x").close()
        assert cluster.call_admin("DELETE", f"{SNAPSHOTS_PATH}/{deleted_id}")[0] == 204
        connection.execute("ALTER ROLE app PASSWORD 'replacement'")
        change_time = time.time()
        if IS_CONTROL:
            wait_until(lambda: get_restorable_time(cluster) > change_time, 60, "the upload")
        leader_id = cluster.call_admin("GET", "/v1/databases/shop/ranges")[1]["ranges"][0]["leader_node_id"]
        for node in cluster.get_nodes("storage"):
            if node["node_id"] != leader_id:
                cluster.kill_node(node)
        wait_until_leaderless(cluster)
        time.sleep(5)
        if not IS_CONTROL:
            os.remove(store)
            os.rename(store + ".unmounted", store)
        subprocess.run([BALTRADB, "range", "recover", "--accept-data-loss", "--data-dir", cluster.directory], check=True, timeout=120)
        violations = []
        if (listed_ids := [snapshot["id"] for snapshot in cluster.call_admin("GET", SNAPSHOTS_PATH)[1]["snapshots"]]) != [kept_id]:
            violations.append(f"the snapshots are {listed_ids}, expected only {kept_id}")
        for role, password, is_expected in ("app", "leaked", False), ("app", "replacement", True), ("unchanged", "kept", True):
            if is_password_accepted(cluster, role, password) != is_expected:
                violations.append(f"the password {password} of {role} is {'refused' if is_expected else 'accepted'}")
        assert cluster.call_admin("POST", "/v1/databases", {"name": "preview", "source": {"database": "shop", "snapshot_id": kept_id}})[0] == 201
        return ", and ".join(violations)


run_case(check)
