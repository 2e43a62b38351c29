"""Promise: every commit reaches the backup store within 10 s, and a snapshot then returns.

Databases grow beyond --max-range-bytes and split. One node is drained, so that their ranges move to different nodes. No node
fails. Each replica of each home range then becomes its leader in turn, and the script commits one update and takes a snapshot.
CONTROL=1 keeps the default range size, so no database is split.
"""
import re
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster, IS_CONTROL, run_case, wait_until

DATABASE_NAMES = [f"shop{index}" for index in range(32)]
MAX_LAG_SECONDS = 10
DRAINED_NODE_IDS = [2, 1]


def list_ranges(cluster, name):
    return cluster.call_admin("GET", f"/v1/databases/{name}/ranges")[1]["ranges"]


def get_replica_counts(cluster):
    return {node["node_id"]: node["replica_count"] for node in cluster.call_admin("GET", "/v1/nodes")[1]["nodes"]}


def get_max_backup_lag(cluster):
    texts = [urllib.request.urlopen(node["metrics_url"]).read().decode() for node in cluster.get_nodes("storage")]
    return max(float(re.search(r"^baltradb_storage_backup_lag_seconds\S* (\S+)", text, re.M).group(1)) for text in texts)


def measure_snapshots(cluster, name):
    """Returns a description of the first snapshot that takes longer than MAX_LAG_SECONDS, or None."""
    with cluster.connect(name) as connection:
        for node_id in list_ranges(cluster, name)[0]["replica_node_ids"]:
            cluster.call_admin("POST", f"/v1/databases/{name}/transfer-leadership", {"node_id": node_id})
            connection.execute("UPDATE item SET revision = revision + 1 WHERE id % 500 = 0")
            start_time = time.monotonic()
            status, _ = cluster.call_admin("POST", f"/v1/databases/{name}/snapshots", {})
            duration = time.monotonic() - start_time
            if duration > MAX_LAG_SECONDS:
                return (f"the snapshot of {name} under leader {node_id} got {status} after {duration:.0f} s; "
                        f"backup_lag_seconds is {get_max_backup_lag(cluster):.0f}")
    return None


def check():
    range_flags = [] if IS_CONTROL else ["--max-range-bytes", "512KiB"]
    with Cluster("--storage-nodes", "8", "--query-nodes", "1", "--node-memory", "512MiB", "--ranges-per-node", "8", *range_flags) as cluster:
        for name in DATABASE_NAMES:
            cluster.create_database(name)
        # The new cluster moves replicas to all of its nodes meanwhile.
        time.sleep(10)
        for name in DATABASE_NAMES:
            with cluster.connect(name) as connection:
                connection.execute("CREATE TABLE item (id int PRIMARY KEY, revision int, padding text)")
                connection.execute("INSERT INTO item SELECT i, 0, repeat('x', 1000) FROM generate_series(1, 1500) i")
        time.sleep(5)
        for node_id in DRAINED_NODE_IDS:
            cluster.call_admin("POST", f"/v1/nodes/{node_id}/drain")
            wait_until(lambda: get_replica_counts(cluster)[node_id] == 0, 120, f"drain of node {node_id}")
            with ThreadPoolExecutor(len(DATABASE_NAMES)) as pool:
                violations = [violation for violation in pool.map(lambda name: measure_snapshots(cluster, name), DATABASE_NAMES) if violation]
            if violations:
                print(cluster.call_admin("GET", "/v1/status")[1], *violations, sep="\n")
                return f"the backup of {len(violations)} of {len(DATABASE_NAMES)} databases stalled in a healthy cluster: {violations[0]}"


run_case(check)
