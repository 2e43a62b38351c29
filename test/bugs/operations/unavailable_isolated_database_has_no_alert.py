"""Promise: the alert DatabasesUnavailable fires when databases are unavailable.

It fires if 1 - sum(baltradb_storage_served_database_share) > 0.000001, or if sum(baltradb_storage_served_bounds_checksum) is constant and not 0.
A database with a range of its own, as every hot or large one has, counts as 0 in the first sum. The alert must be silent before the failure.
CONTROL=1 kills a majority of a shared range instead.
"""
import itertools
import re
import time
import urllib.request

from cluster import Cluster, IS_CONTROL, run_case, wait_until
from operator_steps import list_ranges, wait_until_replicated

ALERT_THRESHOLD = 0.000001
# The database is then too large to be packed again, so the balance gives its range other nodes than its neighbors.
SIZE_FLAGS = () if IS_CONTROL else ("--max-range-bytes", "16", "--max-isolated-range-bytes", "1GiB")


def read_sums(nodes):
    texts = [urllib.request.urlopen(node["metrics_url"], timeout=5).read().decode() for node in nodes]
    return [sum(map(float, re.findall(rf"^baltradb_storage_{name} (\S+)", "\n".join(texts), re.MULTILINE)))
            for name in ("served_database_share", "served_bounds_checksum")]


def is_alert_firing(nodes):
    """Evaluates both rules of deploy/alerts.yml, over eight samples in 4 s in place of 2 minutes."""
    samples = []
    for _ in range(8):
        samples.append(read_sums(nodes))
        time.sleep(0.5)
    shares, checksums = zip(*samples, strict=True)
    return 1 - max(shares) > ALERT_THRESHOLD or (checksums[-1] != 0 and len(set(checksums)) == 1 and 1 - shares[-1] <= ALERT_THRESHOLD)


def has_no_gap(nodes):
    share, checksum = read_sums(nodes)
    return 1 - share <= ALERT_THRESHOLD and checksum == 0


def find_node_pair(cluster, range_id):
    """Returns two nodes that are a majority of the range and, unless CONTROL=1, of no other range."""
    replica_sets = {listed["range_id"]: set(listed["replica_node_ids"]) for listed in list_ranges(cluster)}
    for pair in itertools.combinations(replica_sets[range_id], 2):
        affected_ids = [other_id for other_id, replicas in replica_sets.items() if other_id != 1 and 2 * len(replicas & set(pair)) >= len(replicas)]
        if affected_ids == [range_id] or IS_CONTROL and range_id in affected_ids:
            return pair


def check():
    for _ in range(5):
        with Cluster("--storage-nodes", "6", "--ranges-per-node=-1", "--node-memory", "512MiB", *SIZE_FLAGS) as cluster:
            wait_until_replicated(cluster)
            cluster.create_database("viral")
            path = "/v1/databases/viral/" + ("ranges" if IS_CONTROL else "isolate")
            range_id = cluster.call_admin("GET" if IS_CONTROL else "POST", path)[1]["ranges"][0]["range_id"]
            time.sleep(6)
            wait_until(lambda: has_no_gap(cluster.get_nodes("storage")), 30, "a silent alert")
            pair = find_node_pair(cluster, range_id)
            if not pair:
                continue
            for node in cluster.get_nodes("storage"):
                if node["node_id"] in pair:
                    cluster.kill_node(node)
            time.sleep(8)
            reported_share = cluster.call_admin("GET", "/v1/status")[1]["unavailable_database_share"]
            is_firing = is_alert_firing([node for node in cluster.get_nodes("storage") if node["node_id"] not in pair])
            if reported_share == 0:
                continue
            if not is_firing:
                return f"status reports unavailable_database_share={reported_share}, but the alert does not fire"
            return None
    raise RuntimeError("no pair of nodes was a majority of only the isolated range")


run_case(check)
