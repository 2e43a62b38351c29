"""Promise of docs/operations.md: three storage nodes survive the loss of one machine.

One machine restarts with an empty disk, and fails again while its replicas are rebuilt. The other two stay up.
With CONTROL=1, it fails after the rebuild.
"""
import shutil
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case
from helpers import get_status, list_ranges, wait_until_replicated

DATABASE_COUNT = 100
ATTEMPT_COUNT = 4


def run_attempt():
    with Cluster("--query-nodes", "1") as cluster:
        wait_until_replicated(cluster)
        names = [f"app{index}" for index in range(DATABASE_COUNT)]
        for name in names:
            cluster.create_database(name)
        node = cluster.get_nodes("storage")[2]
        cluster.kill_node(node)
        shutil.rmtree(node["data_dir"])
        time.sleep(1)
        cluster.restart_node(node)
        deadline = time.monotonic() + 5
        while time.monotonic() < deadline and (IS_CONTROL or not any(len(listed["replica_node_ids"]) > 3 for listed in list_ranges(cluster))):
            time.sleep(0.001)
        cluster.kill_node(node)
        time.sleep(4)
        print(get_status(cluster))
        unavailable_ranges = {listed["range_id"]: listed for listed in list_ranges(cluster) if not listed.get("leader_node_id")}
        for location in cluster.call_admin("POST", "/v1/locate", {"names": names})[1]["locations"]:
            if listed := unavailable_ranges.get(location["range_id"]):
                try:
                    cluster.connect(location["name"]).execute("CREATE TABLE item (id int)")
                except psycopg.Error as error:
                    return (f"with two of three machines up, {len(unavailable_ranges)} ranges have no leader; range {listed['range_id']} has replicas on "
                            f"nodes {listed['replica_node_ids']}, and {location['name']} gets: {str(error).splitlines()[0][-60:]}")


def check():
    for _ in range(1 if IS_CONTROL else ATTEMPT_COUNT):
        if violation := run_attempt():
            return violation


run_case(check)
