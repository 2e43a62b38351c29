"""Promise (docs/operations.md): `range list --unavailable` lists what `range recover` needs, and a survivor that has missed a merge supplies its parts.

A node is down while its ranges merge and then move. The merged range loses all three replicas. The client of `range recover` disconnects after the first
part. Repeating the documented steps 10 s later must recover the other parts. One run has the default recovery, and one sets skip_restore.
CONTROL=1 waits for the response.
"""

import http.client
import json
import time
import urllib.parse

from cluster import Cluster, IS_CONTROL, run_case, wait_until
from helpers import get_status, list_ranges, read_restart_log
from operator_steps import get_node_report, recover_unavailable_ranges, replace_flag, wait_until_replicated
from unsplit_survivor_steps import start_new_node

NAMES = [f"shop{index}" for index in range(4)]


def check_recovery(skips_restore):
    flags = ("--query-nodes", "1", "--node-cpus", "1", "--ranges-per-node=-1", "--placement-interval", "200ms", "--dead-node-timeout", "1h")
    with Cluster(*flags, "--merge-delay", "4s") as cluster:
        wait_until_replicated(cluster)
        old_nodes = cluster.get_nodes("storage")
        survivor = old_nodes[-1]
        for name in NAMES:
            cluster.create_database(name)
            cluster.connect(name).execute("CREATE TABLE item AS SELECT 1 AS id")
            assert cluster.call_admin("POST", f"/v1/databases/{name}/isolate")[0] == 200
        assert cluster.call_admin("POST", "/v1/check-consistency")[0] == 200
        former_range_ids = [listed["range_id"] for listed in list_ranges(cluster)[1:]]
        cluster.kill_node(survivor)
        new_nodes = [start_new_node(cluster, index) for index in range(6)]
        time.sleep(8)
        old_node_ids = {node["node_id"] for node in old_nodes}
        for node in reversed(old_nodes):
            cluster.call_admin("POST", f"/v1/nodes/{node['node_id']}/drain")
        wait_until(lambda: not any(old_node_ids & set(listed["replica_node_ids"]) for listed in list_ranges(cluster)), 90, "drain of the old nodes")
        wait_until(lambda: len(list_ranges(cluster)) == 2, 150, "merge of the ranges")
        time.sleep(5)

        lost_range = list_ranges(cluster)[1]
        lost_addresses = {get_node_report(cluster, node_id)["address"] for node_id in lost_range["replica_node_ids"]}
        for node in new_nodes:
            if node["address"] in lost_addresses:
                cluster.kill_node(node)
        cluster.restart_node(survivor, replace_flag(survivor["command"], "--join", ",".join(node["address"] for node in new_nodes)))
        time.sleep(15)
        connection = http.client.HTTPConnection(urllib.parse.urlsplit(cluster.info["admin_urls"][0]).netloc)
        connection.request("POST", f"/v1/ranges/{lost_range['range_id']}/recover", json.dumps({"accept_data_loss": True, "skip_restore": skips_restore}),
                           {"Authorization": "Bearer " + cluster.info["admin_token"], "Content-Type": "application/json"})
        wait_until(lambda: "recovered a range" in read_restart_log(cluster, survivor), 30, "recovery of the first part")
        if IS_CONTROL:
            assert connection.getresponse().status == 200
        connection.close()
        for _ in range(2):
            time.sleep(10)
            recover_unavailable_ranges(cluster, skips_restore)
        print("statuses by former range ID:", {
            range_id: cluster.call_admin("POST", f"/v1/ranges/{range_id}/recover", {"accept_data_loss": True})[0] for range_id in former_range_ids})
        print("leaders by range ID:", {listed["range_id"]: listed["leader_node_id"] for listed in list_ranges(cluster)})
        print(*(line for line in read_restart_log(cluster, survivor).splitlines() if "removing a replica" in line or "recovered a range" in line), sep="\n")
        if share := get_status(cluster)["unavailable_database_share"]:
            return f"unavailable_database_share is {share:.2f}, but no range is listed as unavailable, and no former range ID recovers those keys"
        for name in NAMES:
            if cluster.call_admin("GET", f"/v1/databases/{name}")[0] != 200 or cluster.connect(name).execute("TABLE item").fetchall() != [(1,)]:
                return f"the recovery with skip_restore={skips_restore} lacks the row of the database {name}"
    return None


run_case(lambda: check_recovery(skips_restore=False) or check_recovery(skips_restore=True))
