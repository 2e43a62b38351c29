"""Promise (docs/operations.md): `range recover` issues no node ID twice.

The ranges are recovered from node B, and four nodes join. All stop, the ranges are recovered from the older node C, and another node joins.
CONTROL=1 leaves out the first recovery and its nodes.
"""
from cluster import Cluster, IS_CONTROL, run_case, wait_until
from operator_steps import recover_unavailable_ranges, replace_flag, wait_until_leaderless, wait_until_replicated


def add_storage_node(cluster, index):
    """Returns the node once it has an ID."""
    port = cluster.base_port + 100 + 2 * index
    node = dict(cluster.get_nodes("storage")[0], address=f"127.0.0.1:{port}")
    for flag, value in (("--data-dir", f"{cluster.directory}/new{index}"), ("--listen", node["address"]), ("--metrics-listen", f"127.0.0.1:{port + 1}")):
        node["command"] = replace_flag(node["command"], flag, value)
    cluster.info["nodes"].append(node)
    cluster.restart_node(node)

    def find_node_id():
        listed_nodes = cluster.call_admin("GET", "/v1/nodes")[1].get("nodes", [])
        return next((listed["node_id"] for listed in listed_nodes if listed["address"] == node["address"]), None)

    node["node_id"] = wait_until(find_node_id, 60, "ID of the new node")
    return node


def check():
    with Cluster("--query-nodes", "1", "--ranges-per-node=-1") as cluster:
        wait_until_replicated(cluster)
        node_a, node_b, node_c = cluster.get_nodes("storage")
        cluster.kill_node(node_c)
        cluster.kill_node(node_a)
        lost_nodes = [node_b]
        if not IS_CONTROL:
            recover_unavailable_ranges(cluster)
            lost_nodes += [add_storage_node(cluster, index) for index in range(4)]
        for node in lost_nodes + cluster.get_nodes("query"):
            cluster.kill_node(node)
        for node in [node_c, *cluster.get_nodes("query")]:
            cluster.restart_node(node)
        wait_until_leaderless(cluster)
        recover_unavailable_ranges(cluster)
        first_id, second_id = lost_nodes[-1]["node_id"], add_storage_node(cluster, 4)["node_id"]
        print("node IDs:", first_id, second_id)
        if second_id <= first_id:
            return f"the node after the second recovery has the ID {second_id}, expected more than {first_id}"


run_case(check)
