"""Promise: `range recover` loses only the commits that the lost replicas alone had.

One replica of the system range is stopped while another node's disk is replaced, so it lacks the allocation of that node's new ID.
Two further nodes are lost. The operator starts a replacement, and recovers the ranges. The replacement gets the ID of the running
node that has the only copy of the databases, and that node is then restarted. With CONTROL=1, the survivor is stopped after the allocation.
"""
import glob
import shutil
import time

from cluster import Cluster, IS_CONTROL, run_case, wait_until
from old_disk_steps import describe_node, list_ids
from operator_steps import list_ranges, replace_flag, stop_node, wait_until_live, wait_until_replicated

ROW_COUNT = 100


def add_storage_node(cluster, index):
    command, port = cluster.get_nodes("storage")[0]["command"], cluster.base_port + 10 * index
    data_directory = f"{cluster.directory}/added-{index}"
    for flag, value in (("--data-dir", data_directory), ("--failure-domain", f"added-{index}"),
                        ("--listen", f"127.0.0.1:{port + 2}"), ("--metrics-listen", f"127.0.0.1:{port + 3}")):
        command = replace_flag(command, flag, value)
    node = {"role": "storage", "name": f"added-{index}", "command": command, "data_dir": data_directory, "pid": 0}
    cluster.info["nodes"].append(node)
    cluster.restart_node(node)
    return node


def recover_range(cluster, range_id):
    status, body = cluster.call_admin("POST", f"/v1/ranges/{range_id}/recover", {"accept_data_loss": True})
    print(f"recovery of range {range_id}: {status} {body}")


def check_cluster(cluster, system_survivor, data_survivor, lost_nodes):
    cluster.create_database("shop")
    cluster.connect("shop").execute(f"CREATE TABLE item AS SELECT generate_series(1, {ROW_COUNT}) AS id")
    if not IS_CONTROL:
        stop_node(cluster, system_survivor)
    cluster.kill_node(data_survivor)
    shutil.rmtree(data_survivor["data_dir"])
    cluster.restart_node(data_survivor)
    wait_until(lambda: data_survivor["node_id"] not in list_ranges(cluster)[1]["replica_node_ids"], 30, "the rebuild")
    time.sleep(2)
    print("replicas:", [listed["replica_node_ids"] for listed in list_ranges(cluster)])
    if IS_CONTROL:
        stop_node(cluster, system_survivor)
    for node in lost_nodes:
        cluster.kill_node(node)
    cluster.restart_node(system_survivor)
    wait_until_live(cluster, system_survivor)
    added_node = add_storage_node(cluster, 6)
    time.sleep(2)
    recover_range(cluster, 1)
    time.sleep(3)
    recover_range(cluster, 2)
    time.sleep(3)
    print("nodes:", [(node.get("node_id"), node.get("address"), node["live"]) for node in cluster.call_admin("GET", "/v1/nodes")[1]["nodes"]])
    first_ids = list_ids(cluster)
    stop_node(cluster, data_survivor)
    cluster.restart_node(data_survivor)
    time.sleep(5)
    if not list_ranges(cluster)[-1]["leader_node_id"]:
        recover_range(cluster, 2)
    final_ids = list_ids(cluster)
    counts = [None if ids is None else len(ids) for ids in (first_ids, final_ids)]
    if counts != [ROW_COUNT, ROW_COUNT] or glob.glob(data_survivor["data_dir"] + "/stale-*"):
        return (f"of {ROW_COUNT} rows, a query returned {counts[0]} after the recovery, and {counts[1]} after a restart of the node "
                f"that had them; {describe_node(cluster, data_survivor)}; {describe_node(cluster, added_node)}")


def check():
    # The case needs a node that has a replica of the system range but none of the databases' range.
    for _ in range(8):
        with Cluster("--storage-nodes", "4", "--query-nodes", "1", "--ranges-per-node=-1") as cluster:
            wait_until_replicated(cluster)
            time.sleep(2)
            wait_until(lambda: all(len(listed["replica_node_ids"]) == 3 for listed in list_ranges(cluster)))
            system_ids, database_ids = (set(listed["replica_node_ids"]) for listed in list_ranges(cluster))
            if system_ids != database_ids:
                def find_nodes(node_ids):
                    return [node for node in cluster.get_nodes("storage") if node["node_id"] in node_ids]
                return check_cluster(cluster, *find_nodes(system_ids - database_ids), *find_nodes(database_ids - system_ids),
                                     find_nodes(system_ids & database_ids))
    raise RuntimeError("both ranges had the same nodes in eight clusters")


run_case(check)
