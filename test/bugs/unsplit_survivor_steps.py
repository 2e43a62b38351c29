"""A node is down while the last range splits and moves to nine new nodes. It returns after one part has lost all three replicas."""

import time

from cluster import BASE_PORT, Cluster, wait_until
from helpers import read_restart_log
from operator_steps import list_ranges, replace_flag, wait_until_replicated

LEFT_SIDE_INDEX, LAST_RIGHT_SIDE_INDEX, MAX_ATTEMPT_COUNT = -3, -1, 20


class UnsuitablePlacementError(Exception):
    """The lost nodes would also be the majority of another range."""


def start_new_node(cluster, index):
    node = dict(cluster.get_nodes("storage")[0], address=f"127.0.0.1:{BASE_PORT + 100 + 2 * index}")
    for flag, value in (
        ("--data-dir", f"{cluster.directory}/new{index}"),
        ("--listen", node["address"]),
        ("--metrics-listen", f"127.0.0.1:{BASE_PORT + 101 + 2 * index}"),
        ("--failure-domain", f"new{index}"),
    ):
        node["command"] = replace_flag(node["command"], flag, value)
    cluster.info["nodes"].append(node)
    cluster.restart_node(node)
    return node


def try_recovery(range_index, restart_delay, skips_restore):
    with Cluster("--query-nodes", "1", "--ranges-per-node=-1", "--placement-interval", "200ms", "--dead-node-timeout", "1h") as cluster:

        def list_live_node_ids():
            return {node["address"]: node["node_id"] for node in cluster.call_admin("GET", "/v1/nodes")[1]["nodes"] if node["live"]}

        wait_until_replicated(cluster)
        old_nodes = cluster.get_nodes("storage")
        survivor = old_nodes[-1]
        locations = cluster.call_admin("POST", "/v1/locate", {"names": [f"shop{index}" for index in range(4)]})[1]["locations"]
        names = [location["name"] for location in sorted(locations, key=lambda location: location["key"])]
        for name in names:
            cluster.create_database(name)
        assert cluster.call_admin("POST", f"/v1/databases/{names[0]}/isolate")[0] == 200
        time.sleep(1)
        cluster.kill_node(survivor)
        assert cluster.call_admin("POST", f"/v1/databases/{names[2]}/isolate")[0] == 200
        new_nodes = [start_new_node(cluster, index) for index in range(9)]
        new_addresses = {node["address"] for node in new_nodes}
        node_ids = wait_until(lambda: live_ids if new_addresses <= set(live_ids := list_live_node_ids()) else None, 60, "liveness of the new nodes")
        old_node_ids = {node["node_id"] for node in old_nodes}
        time.sleep(6)
        for node in reversed(old_nodes):
            cluster.call_admin("POST", f"/v1/nodes/{node['node_id']}/drain")
        wait_until(lambda: not any(old_node_ids & set(listed["replica_node_ids"]) for listed in list_ranges(cluster)), 90, "drain of the old nodes")
        time.sleep(5)

        ranges = list_ranges(cluster)
        lost_range, lost_name = ranges[range_index], names[range_index]
        lost_node_ids = set(lost_range["replica_node_ids"])
        print("ranges:", {listed["range_id"]: listed["replica_node_ids"] for listed in ranges})
        if any(2 * len(lost_node_ids & set(listed["replica_node_ids"])) >= len(listed["replica_node_ids"]) for listed in [ranges[0], *ranges[-3:]] if listed is not lost_range):
            raise UnsuitablePlacementError
        for node in new_nodes:
            if node_ids[node["address"]] in lost_node_ids:
                cluster.kill_node(node)
        time.sleep(restart_delay)
        cluster.restart_node(survivor, replace_flag(survivor["command"], "--join", ",".join(node["address"] for node in new_nodes)))
        time.sleep(15)
        status, body = cluster.call_admin("POST", f"/v1/ranges/{lost_range['range_id']}/recover", {"accept_data_loss": True, "skip_restore": skips_restore})
        if status != 200:
            print(*(line for line in read_restart_log(cluster, survivor).splitlines() if "removing a replica" in line), sep="\n")
            return f"the recovery of range {lost_range['range_id']} got {status}, expected 200: {body['detail']}"
        if cluster.call_admin("GET", f"/v1/databases/{lost_name}")[0] != 200:
            return f"the recovery with skip_restore={skips_restore} lacks the database {lost_name}, of which the survivor had the only copy"


def retry_recovery(range_index, restart_delay, skips_restore):
    for _ in range(MAX_ATTEMPT_COUNT - 1):
        try:
            return try_recovery(range_index, restart_delay, skips_restore)
        except UnsuitablePlacementError:
            print("repeating with a new cluster")
    return try_recovery(range_index, restart_delay, skips_restore)


def check_recovery(range_index, restart_delay):
    """Returns a violation or None. range_index selects the lost range, and the survivor starts restart_delay seconds after the loss.

    One run has the default recovery. The other sets skip_restore, since a restore hides the loss of the survivor's copy.
    """
    return retry_recovery(range_index, restart_delay, skips_restore=False) or retry_recovery(range_index, restart_delay, skips_restore=True)
