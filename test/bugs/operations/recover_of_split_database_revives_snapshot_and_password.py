"""`range recover` of a split database returns a deleted snapshot and a role's replaced password, although the survivor has both changes.

docs/operations.md says that the snapshots that the survivor lists stay, and the changelog that no deleted one returns. README.md limits
the loss of an ALTER ROLE to one that neither a survivor nor the backup has. The report names neither, and the command exits with 0.

Cause: if the home range is not behind, reconcileDatabase takes only the header from it. The snapshots and the roles' verifiers are those
of the backup, and neither change waits for its upload. CONTROL=1 waits for that upload before the loss.
"""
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
            CREATE TABLE item AS SELECT id, repeat(md5(id::text), 32) AS body FROM generate_series(1, 3000) id""")
        wait_until(lambda: get_range_count(cluster, "shop") > 2, 60, "the split")
        time.sleep(3)
        wait_until_replicated(cluster)
        snapshot_id = cluster.call_admin("POST", SNAPSHOTS_PATH, {})[1]["id"]
        assert cluster.call_admin("DELETE", f"{SNAPSHOTS_PATH}/{snapshot_id}")[0] == 204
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
        subprocess.run([BALTRADB, "range", "recover", "--accept-data-loss", "--data-dir", cluster.directory], check=True, timeout=120)
        violations = []
        if cluster.call_admin("POST", "/v1/databases", {"name": "preview", "source": {"database": "shop", "snapshot_id": snapshot_id}})[0] == 201:
            violations.append("the deleted snapshot can be cloned")
        if is_password_accepted(cluster, "app", "leaked"):
            violations.append("the replaced password of the role logs in")
        return ", and ".join(violations)


run_case(check)
