"""A query node that reaches no replica of a range gives 57P03 for its databases, although other storage nodes reach both.

The control leaves the link to one follower up, which then relays. The script needs root and nft, and filters only in a network namespace of its own.
"""
import subprocess
import time

import psycopg

from cluster import IS_CONTROL, Cluster, run_case, wait_until
from helpers import enter_network_namespace, find_node, list_ranges, wait_until_replicated

QUERY_GROUP_ID, RECOVERY_TIMEOUT_SECONDS = 54321, 20


def get_port(node):
    return node["command"][node["command"].index("--listen") + 1].split(":")[1]


def can_connect(cluster):
    try:
        cluster.connect("shop").close()
        return True
    except psycopg.OperationalError:
        return False


def wait_until_balanced(cluster):
    """The initial rebalancing could move a replica to a node that the query node reaches."""
    def is_placement_stable():
        placement = [listed["replica_node_ids"] for listed in list_ranges(cluster)]
        time.sleep(5)
        return placement == [listed["replica_node_ids"] for listed in list_ranges(cluster)]
    wait_until(is_placement_stable, 120, "5 s without a replica move")


def check():
    enter_network_namespace()
    with Cluster("--storage-nodes", "5") as cluster:
        wait_until_replicated(cluster)
        cluster.create_database("shop")
        # The group ID identifies the query node's sockets to nft.
        query_node = cluster.get_nodes("query")[0]
        cluster.kill_node(query_node)
        cluster.restart_node(query_node, ["setpriv", "--regid", str(QUERY_GROUP_ID), "--clear-groups", *query_node["command"]])
        wait_until(lambda: can_connect(cluster), description="a login at the restarted query node")
        connection = cluster.connect("shop")
        connection.execute("CREATE TABLE item (id int)")
        wait_until_balanced(cluster)
        shop_range = list_ranges(cluster, "shop")[0]
        node_ids = sorted(shop_range["replica_node_ids"], key=lambda node_id: node_id != shop_range["leader_node_id"])
        ports = ", ".join(get_port(find_node(cluster, node_id)) for node_id in (node_ids[:-1] if IS_CONTROL else node_ids))
        subprocess.run(["nft", "-f", "-"], text=True, check=True, input=f"""table ip partition {{ chain output {{ type filter hook output priority 0;
            meta skgid {QUERY_GROUP_ID} th dport {{ {ports} }} drop; }}; }}\n""")
        # The range stays available to the other query node.
        cluster.connect("shop", query_index=1).execute("INSERT INTO item VALUES (1)")
        deadline, errors = time.monotonic() + RECOVERY_TIMEOUT_SECONDS, []
        while time.monotonic() < deadline:
            try:
                if connection.closed:
                    connection = cluster.connect("shop")
                rows = connection.execute("TABLE item").fetchall()
                return None if rows == [(1,)] else f"the read returned {rows}, expected [(1,)]"
            except psycopg.OperationalError as error:
                errors.append(error)
                time.sleep(0.5)
        return f"all {len(errors)} reads within {RECOVERY_TIMEOUT_SECONDS} s failed, the last with {errors[-1].sqlstate}: {errors[-1]}"


run_case(check)
