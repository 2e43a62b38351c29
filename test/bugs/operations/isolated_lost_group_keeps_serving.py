"""A replica group that is cut off as a whole, but reaches the backup store, serves nothing after `range recover` has declared it lost.

One of two groups and one query node are cut off from the other nodes. The recovery restores their databases, and one is deleted. 15 s later, the
isolated query node must neither return the deleted database nor acknowledge an insert that the recovered database lacks.

Promise (docs/operations.md, Recover lost ranges): a lost node that the backup store lists answers no request.
CONTROL=1 also kills one node of the isolated group after the recovery.
"""
import subprocess
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case, wait_until
from helpers import enter_network_namespace, list_ranges, wait_until_replicated
from recovery_plan_steps import run_command, wait_until_restorable

ISOLATED_GROUP_ID = 54321


def format_ports(nodes):
    return ", ".join(node["command"][node["command"].index("--listen") + 1].split(":")[1] for node in nodes)


def execute_statement(cluster, name, query_index, statement):
    try:
        with cluster.connect(name, query_index, connect_timeout=12) as connection:
            return connection.execute(statement).fetchone()[0]
    except psycopg.OperationalError:
        return None


def check():
    enter_network_namespace()
    with Cluster("--query-nodes", "2", "--storage-nodes", "10", "--node-cpus", "1", "--node-memory", "512MiB") as cluster:
        wait_until_replicated(cluster)
        time.sleep(10)
        wait_until_replicated(cluster)
        system_node_ids = set(list_ranges(cluster)[0]["replica_node_ids"])
        names = []
        for name in (f"shop{index}" for index in range(20)):
            cluster.create_database(name)
            cluster.connect(name).execute("CREATE TABLE item AS SELECT 0 AS id")
            if system_node_ids.isdisjoint(list_ranges(cluster, name)[0]["replica_node_ids"]):
                names.append(name)
        assert len(names) >= 2, {tuple(sorted(listed["replica_node_ids"])) for listed in list_ranges(cluster)}
        isolated_nodes = [node for node in cluster.get_nodes("storage") if node["node_id"] not in system_node_ids]
        other_nodes = [node for node in cluster.get_nodes("storage") if node not in isolated_nodes]
        for node in [*isolated_nodes, cluster.get_nodes("query")[1]]:
            # The group ID identifies the isolated side's sockets to nft.
            cluster.kill_node(node)
            cluster.restart_node(node, ["setpriv", "--regid", str(ISOLATED_GROUP_ID), "--clear-groups", *node["command"]])
            time.sleep(2)
        wait_until(lambda: all(execute_statement(cluster, name, 1, "TABLE item") == 0 for name in names), 30, "the restarted query node")
        wait_until_restorable(cluster)
        subprocess.run(["nft", "-f", "-"], text=True, check=True, input=f"""table ip partition {{ chain output {{ type filter hook output priority 0;
            meta skgid {ISOLATED_GROUP_ID} th dport {{ {format_ports(other_nodes)} }} drop;
            meta skgid != {ISOLATED_GROUP_ID} th dport {{ {format_ports(isolated_nodes)} }} drop; }}; }}\n""")
        time.sleep(15)
        wait_until(lambda: run_command(cluster, "range", "recover", "--accept-data-loss") == 0, 30, "the recovery")
        deleted_name, written_name = names[:2]
        assert cluster.call_admin("DELETE", f"/v1/databases/{deleted_name}")[0] == 204
        if IS_CONTROL:
            cluster.kill_node(isolated_nodes[0])
        time.sleep(15)
        violations = []
        if execute_statement(cluster, deleted_name, 1, "TABLE item") is not None:
            violations.append("the deleted database returns its row")
        if (execute_statement(cluster, written_name, 1, "INSERT INTO item VALUES (1) RETURNING id") == 1
                and execute_statement(cluster, written_name, 0, "SELECT max(id) FROM item") == 0):
            violations.append("an acknowledged insert is missing from the recovered database")
        return "; ".join(violations)


run_case(check)
