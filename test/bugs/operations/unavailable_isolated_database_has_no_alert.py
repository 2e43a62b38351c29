"""Promise: the alert DatabasesUnavailable fires when databases are unavailable.

Its expression is 1 - sum(baltradb_storage_served_database_share) > 0.000001. A database with a range of its own, as every hot or
large one has, counts as 0 in that sum. CONTROL=1 kills a majority of a shared range instead.
"""
import itertools
import re
import time
import urllib.request

from cluster import Cluster, IS_CONTROL, run_case
from operator_steps import list_ranges, wait_until_replicated

ALERT_THRESHOLD = 0.000001


def sum_served_share(nodes):
    texts = [urllib.request.urlopen(node["metrics_url"], timeout=5).read().decode() for node in nodes]
    return sum(float(re.search(r"^baltradb_storage_served_database_share (\S+)", text, re.MULTILINE)[1]) for text in texts)


def find_node_pair(cluster, range_id):
    """Returns two nodes that are a majority of the range and, unless CONTROL=1, of no other range."""
    replica_sets = {listed["range_id"]: set(listed["replica_node_ids"]) for listed in list_ranges(cluster)}
    for pair in itertools.combinations(replica_sets[range_id], 2):
        affected_ids = [other_id for other_id, replicas in replica_sets.items() if other_id != 1 and 2 * len(replicas & set(pair)) >= len(replicas)]
        if affected_ids == [range_id] or IS_CONTROL and range_id in affected_ids:
            return pair


def check():
    for _ in range(5):
        with Cluster("--storage-nodes", "6", "--ranges-per-node=-1", "--node-memory", "512MiB") as cluster:
            wait_until_replicated(cluster)
            cluster.create_database("viral")
            path = "/v1/databases/viral/" + ("ranges" if IS_CONTROL else "isolate")
            range_id = cluster.call_admin("GET" if IS_CONTROL else "POST", path)[1]["ranges"][0]["range_id"]
            time.sleep(6)
            pair = find_node_pair(cluster, range_id)
            if not pair:
                continue
            for node in cluster.get_nodes("storage"):
                if node["node_id"] in pair:
                    cluster.kill_node(node)
            time.sleep(8)
            reported_share = cluster.call_admin("GET", "/v1/status")[1]["unavailable_database_share"]
            alert_value = 1 - sum_served_share([node for node in cluster.get_nodes("storage") if node["node_id"] not in pair])
            if reported_share == 0:
                continue
            if alert_value <= ALERT_THRESHOLD:
                return f"status reports unavailable_database_share={reported_share}, but the alert's expression is {alert_value}"
            return None
    raise RuntimeError("no pair of nodes was a majority of only the isolated range")


run_case(check)
