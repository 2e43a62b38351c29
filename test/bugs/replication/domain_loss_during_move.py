"""Promise: the replicas of a range are in different failure domains, so a cluster of three domains survives the loss of one.

Six storage nodes are in three domains. One node of zone-c is drained, and zone-c fails during the drain.
With CONTROL=1, zone-c fails without a drain.
"""
import os
import signal
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case
from helpers import get_status, list_ranges, replace_flag, wait_until_replicated

DATABASE_COUNT = 200
ATTEMPT_COUNT = 5


def assign_domains(cluster):
    """Restarts the storage nodes in three domains, and returns the domain of each node ID."""
    domains = {}
    for node in cluster.get_nodes("storage"):
        cluster.kill_node(node)
    for index, node in enumerate(cluster.get_nodes("storage")):
        domains[node["node_id"]] = "zone-" + "abc"[index % 3]
        node["command"] = replace_flag(node["command"], "--failure-domain", domains[node["node_id"]])
        cluster.restart_node(node)
    return domains


def wait_until_diverse(cluster, domains):
    stable_since = time.monotonic()
    deadline = stable_since + 90
    while time.monotonic() - stable_since < 4:
        ranges = list_ranges(cluster)
        if not ranges or any(sorted(domains[node_id] for node_id in listed["replica_node_ids"]) != ["zone-a", "zone-b", "zone-c"] for listed in ranges):
            stable_since = time.monotonic()
        if time.monotonic() > deadline:
            raise TimeoutError("the ranges do not have one replica in each domain after 90 s")
        time.sleep(0.1)


def run_attempt():
    with Cluster("--storage-nodes", "6", "--query-nodes", "1") as cluster:
        domains = assign_domains(cluster)
        wait_until_replicated(cluster, 33)
        names = [f"app{index}" for index in range(DATABASE_COUNT)]
        for name in names:
            cluster.create_database(name)
        wait_until_diverse(cluster, domains)
        failed_nodes = [node for node in cluster.get_nodes("storage") if domains[node["node_id"]] == "zone-c"]
        if not IS_CONTROL:
            cluster.call_admin("POST", f"/v1/nodes/{failed_nodes[0]['node_id']}/drain", {})
            deadline = time.monotonic() + 2
            while time.monotonic() < deadline and not any(len(listed["replica_node_ids"]) > 3 for listed in list_ranges(cluster)):
                time.sleep(0.001)
        for node in failed_nodes:
            os.kill(node["pid"], signal.SIGKILL)
        time.sleep(5)
        unavailable_ranges = {listed["range_id"]: listed for listed in list_ranges(cluster) if not listed.get("leader_node_id")}
        print(get_status(cluster))
        for location in cluster.call_admin("POST", "/v1/locate", {"names": names})[1]["locations"]:
            if listed := unavailable_ranges.get(location["range_id"]):
                try:
                    cluster.connect(location["name"]).execute("CREATE TABLE item (id int)")
                except psycopg.Error as error:
                    return (f"after the loss of zone-c alone, {len(unavailable_ranges)} ranges have no leader; range {listed['range_id']} has replicas in "
                            f"{[domains[node_id] for node_id in listed['replica_node_ids']]}, and {location['name']} gets: {str(error).splitlines()[0][-90:]}")


def check():
    for _ in range(1 if IS_CONTROL else ATTEMPT_COUNT):
        if violation := run_attempt():
            return violation


run_case(check)
