"""Promise (docs/backup.md): an empty mount point counts as unreachable, also at the first start if release 808e25a9 has used that path.

Under 808e25a9, only the three of six storage nodes that have the only database run with `--backup-url`. All have that flag after the upgrade,
the store's volume is not mounted, and one of the other three leads the system range. CONTROL=1 gives all nodes the flag under 808e25a9 too.
"""
import os
import signal
import tempfile
import time

from cluster import BALTRADB, Cluster, IS_CONTROL, run_case, wait_until
from helpers import find_node, list_ranges, wait_until_replicated

NO_STORE_FLAG = "--backup-url="


def find_database_range(cluster):
    """Returns a range that has no replica on a majority of the system range's nodes."""
    ranges = list_ranges(cluster)
    return next((listed for listed in ranges if len(set(ranges[0]["replica_node_ids"]) - set(listed["replica_node_ids"])) >= 3), None)


def find_name_in_range(cluster, range_id):
    locations = cluster.call_admin("POST", "/v1/locate", {"names": [f"shop{index}" for index in range(2000)]})[1].get("locations", [])
    return next((location["name"] for location in locations if location["range_id"] == range_id), None)


def request_snapshot(cluster, name):
    return cluster.call_admin("POST", f"/v1/databases/{name}/snapshots", {})[0]


def check():
    with tempfile.TemporaryDirectory() as directory:
        store = directory + "/store"
        flags = ["--storage-nodes", "6", "--query-nodes", "1", "--node-cpus", "1", "--backup-url", store]
        with Cluster(*flags, f"--storage-flag={NO_STORE_FLAG}", binary=os.environ["BALTRADB_FORMAT_3"]) as cluster:
            wait_until_replicated(cluster, min_range_count=33)
            wait_until(lambda: find_database_range(cluster), 60, "five replicas of the system range")
            time.sleep(5)
            # No replica moves after this restart.
            flags.append("--placement-interval=1h")
            cluster.kill_all()
            cluster.flags.append(flags[-1])
            cluster.start()
            database_range = wait_until(lambda: find_database_range(cluster), 60, "the list of ranges")
            node_ids = database_range["replica_node_ids"]
            for node in cluster.get_nodes("storage"):
                if IS_CONTROL or node["node_id"] in node_ids:
                    cluster.kill_node(node)
                    cluster.restart_node(node, [argument for argument in node["command"] if argument != NO_STORE_FLAG])
            name = wait_until(lambda: find_name_in_range(cluster, database_range["range_id"]), 60, "a database name in database_range")
            wait_until(lambda: cluster.call_admin("POST", "/v1/databases", {"name": name})[0] in (201, 409), 60, "the database's creation")
            wait_until(lambda: request_snapshot(cluster, name) == 201, 60, "a snapshot under 808e25a9")
            time.sleep(5)  # Each node with the flag records the path in its next upload round.
            cluster.kill_all()
            os.rename(store, directory + "/unmounted")
            os.mkdir(store)
            cluster.binary, cluster.flags = BALTRADB, flags
            cluster.start()
            for node_id in node_ids:
                cluster.signal_node(find_node(cluster, node_id), signal.SIGSTOP)
            time.sleep(8)  # The other nodes elect a leader of the system range.
            for node_id in node_ids:
                cluster.signal_node(find_node(cluster, node_id), signal.SIGCONT)
            # The first request can get 503 during the election in database_range.
            if any(request_snapshot(cluster, name) == 201 for _ in range(2)):
                return "a snapshot on the empty mount point got 201, expected 503"
    return None


run_case(check)
