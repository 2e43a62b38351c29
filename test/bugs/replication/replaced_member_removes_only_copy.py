"""Promise (docs/operations.md): a node that was down while a range moved away keeps its replica while the new ones do not answer.

A range moves away from a node that is down, and then loses all three replicas. The node returns with the only copy, which a recovery must use, with
and without skip_restore. If an earlier `range recover` has declared the node lost, its data must be in `stale-*`, and the backup supplies the rows.
CONTROL=1 leaves out that third run.
"""

import glob
import time

from cluster import Cluster, IS_CONTROL, run_case, wait_until
from helpers import list_ranges, read_restart_log
from operator_steps import recover_unavailable_ranges, replace_flag, wait_until_leaderless, wait_until_replicated
from unsplit_survivor_steps import start_new_node

NAMES = [f"shop{index}" for index in range(10)]


def check_returning_node(is_declared_lost, skips_restore):
    flags = ("--query-nodes", "1", "--node-cpus", "1", "--ranges-per-node=-1", "--placement-interval", "200ms", "--dead-node-timeout", "1h", "--merge-delay", "1h")
    with Cluster(*flags) as cluster:
        wait_until_replicated(cluster)
        _, lost_node, survivor = old_nodes = cluster.get_nodes("storage")
        for name in NAMES:
            cluster.create_database(name)
            cluster.connect(name).execute("CREATE TABLE item AS SELECT 1 AS id")
            assert cluster.call_admin("POST", f"/v1/databases/{name}/isolate")[0] == 200
        assert cluster.call_admin("POST", "/v1/check-consistency")[0] == 200
        cluster.kill_node(survivor)
        if is_declared_lost:
            cluster.kill_node(lost_node)
            wait_until_leaderless(cluster)
            recover_unavailable_ranges(cluster)
        new_nodes = [start_new_node(cluster, index) for index in range(6)]
        time.sleep(8)
        old_node_ids = {node["node_id"] for node in old_nodes}
        for node in reversed(old_nodes):
            cluster.call_admin("POST", f"/v1/nodes/{node['node_id']}/drain")
        wait_until(lambda: not any(old_node_ids & set(listed["replica_node_ids"]) for listed in list_ranges(cluster)), 90, "drain of the old nodes")
        time.sleep(5)

        system_node_ids = set(list_ranges(cluster)[0]["replica_node_ids"])
        ranges = {name: list_ranges(cluster, name)[0] for name in NAMES}
        print("ranges:", {listed["range_id"]: listed["replica_node_ids"] for listed in list_ranges(cluster)})
        lost_name = next(name for name in NAMES if 2 * len(system_node_ids & set(ranges[name]["replica_node_ids"])) < len(system_node_ids))
        node_ids = {node["address"]: node["node_id"] for node in cluster.call_admin("GET", "/v1/nodes")[1]["nodes"]}
        for node in new_nodes:
            if node_ids[node["address"]] in ranges[lost_name]["replica_node_ids"]:
                cluster.kill_node(node)
        cluster.restart_node(survivor, replace_flag(survivor["command"], "--join", ",".join(node["address"] for node in new_nodes)))
        time.sleep(15)
        range_id = ranges[lost_name]["range_id"]
        status, body = cluster.call_admin("POST", f"/v1/ranges/{range_id}/recover", {"accept_data_loss": True, "skip_restore": skips_restore})
        if status != 200:
            assert "no replica of key" in body["detail"], body
            print(*(line for line in read_restart_log(cluster, survivor).splitlines() if "removing a replica" in line), sep="\n")
            return f"the recovery of range {range_id} got {status}, expected 200: {body['detail']}"
        if cluster.call_admin("GET", f"/v1/databases/{lost_name}")[0] != 200 or cluster.connect(lost_name).execute("TABLE item").fetchall() != [(1,)]:
            return f"the recovery with skip_restore={skips_restore} lacks the row of the database {lost_name}"
        if is_declared_lost and not glob.glob(survivor["data_dir"] + "/stale-*/store/*"):
            return "the lost node has not kept its data in stale-*"
    return None


def check():
    return (check_returning_node(is_declared_lost=False, skips_restore=False) or check_returning_node(is_declared_lost=False, skips_restore=True)
            or (None if IS_CONTROL else check_returning_node(is_declared_lost=True, skips_restore=False)))


run_case(check)
