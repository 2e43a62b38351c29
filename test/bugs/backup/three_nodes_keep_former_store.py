"""Promise (docs/backup.md): `backup restore` exits with 0 only if every live database has returned.

Three of seven storage nodes are paused during `backup set-store`, and all keep the former --backup-url. Each database then commits, and the cluster is lost 11 s later.
One run pauses every third node, whatever its replicas, and one pauses three of the system range's five replicas.
Without that range's majority, the change must fail, and a node outside the range is then paused in place of one replica.
The change must end while three nodes are paused. A third run starts with such a minority. CONTROL=1 pauses no node.
"""
import signal
import tempfile
import time
from collections.abc import Callable

from backup_helpers import run_restore, wait_for_upload
from cluster import Cluster, IS_CONTROL, run_case, wait_until
from helpers import list_ranges
from operator_steps import wait_until_replicated
from store_change import set_store

NAMES = [f"shop{index}" for index in range(48)]


def select_every_third_node(nodes: list[dict], _system_node_ids: list[int]) -> list[dict]:
    return nodes[::3]


def select_system_majority(nodes: list[dict], system_node_ids: list[int]) -> list[dict]:
    return [node for node in nodes if node["node_id"] in system_node_ids][:3]


def select_system_minority(nodes: list[dict], system_node_ids: list[int]) -> list[dict]:
    nodes = sorted(nodes, key=lambda node: node["node_id"] not in system_node_ids)
    return nodes[:2] + nodes[-1:]


def check_change(select_paused_nodes: Callable[[list[dict], list[int]], list[dict]]) -> str | None:
    with tempfile.TemporaryDirectory() as former_store, tempfile.TemporaryDirectory() as new_store:
        with Cluster("--query-nodes", "1", "--storage-nodes", "7", "--node-cpus", "1", "--backup-url", former_store) as cluster:
            time.sleep(20)
            wait_until_replicated(cluster)
            for name in NAMES:
                cluster.create_database(name)
            wait_for_upload(cluster)
            system_node_ids = list_ranges(cluster)[0]["replica_node_ids"]
            paused_nodes = [] if IS_CONTROL else select_paused_nodes(cluster.get_nodes("storage"), system_node_ids)
            has_majority = 2 * sum(node["node_id"] in system_node_ids for node in paused_nodes) < len(system_node_ids)
            for node in paused_nodes:
                cluster.signal_node(node, signal.SIGSTOP)
            if not has_majority:
                if set_store(cluster, new_store, check=False) == 0:
                    return "`backup set-store` exits with 0 without a majority of the system range"
                replacement = next(node for node in cluster.get_nodes("storage") if node["node_id"] not in system_node_ids)
                cluster.signal_node(replacement, signal.SIGSTOP)
                cluster.signal_node(paused_nodes[0], signal.SIGCONT)
                paused_nodes[0] = replacement
            wait_until(lambda: set_store(cluster, new_store, check=False) == 0, 90, "the change of the store")
            for node in paused_nodes:
                cluster.signal_node(node, signal.SIGCONT)
            for name in NAMES:
                cluster.connect(name).execute("CREATE TABLE item AS SELECT 1 AS id")
            time.sleep(11)
        with Cluster("--query-nodes", "1") as restored:
            exit_status, _, _ = run_restore(restored, new_store)
            missing_names = [name for name in NAMES if restored.call_admin("GET", f"/v1/databases/{name}")[0] == 404
                             or not restored.connect(name).execute("SELECT to_regclass('item')").fetchone()[0]]
    if exit_status or missing_names:
        return f"`backup restore` of the new store exits with {exit_status} and lacks {len(missing_names)} of {len(NAMES)} databases or their tables"
    return None


run_case(lambda: check_change(select_every_third_node) or check_change(select_system_majority) or check_change(select_system_minority))
