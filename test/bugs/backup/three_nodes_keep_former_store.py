"""Promise (docs/operations/backup.md): `backup restore` exits with 0 only if every live database has returned.

Three of seven storage nodes are paused during `backup set-store`, and all keep the former --backup-url. The paused nodes then resume, or never.
Each database with a majority commits, and the cluster is lost 11 s later. CONTROL=1 pauses no node.
"""
import itertools
import signal
import tempfile
import time

from backup_helpers import run_restore, wait_for_upload
from cluster import Cluster, IS_CONTROL, run_case, wait_until
from operator_steps import list_ranges, wait_until_replicated
from store_change import set_store

NAMES = [f"shop{index}" for index in range(48)]


def has_majority(listed_range: dict, paused_nodes: tuple) -> bool:
    paused_count = sum(node["node_id"] in listed_range["replica_node_ids"] for node in paused_nodes)
    return 2 * paused_count < len(listed_range["replica_node_ids"])


def check_change(resumes_nodes: bool) -> str | None:
    with tempfile.TemporaryDirectory() as former_store, tempfile.TemporaryDirectory() as new_store:
        with Cluster("--query-nodes", "1", "--storage-nodes", "7", "--node-cpus", "1", "--backup-url", former_store) as cluster:
            time.sleep(20)
            wait_until_replicated(cluster)
            for name in NAMES:
                cluster.create_database(name)
            wait_for_upload(cluster)
            # Each node is a failure domain, and the setting needs a majority of the system range.
            system_range = next(listed for listed in list_ranges(cluster) if listed["range_id"] == 1)
            paused_nodes = next(nodes for nodes in itertools.combinations(cluster.get_nodes("storage"), 0 if IS_CONTROL else 3) if has_majority(system_range, nodes))
            written_names = [name for name in NAMES
                             if resumes_nodes or has_majority(cluster.call_admin("GET", f"/v1/databases/{name}/ranges")[1]["ranges"][0], paused_nodes)]
            for node in paused_nodes:
                cluster.signal_node(node, signal.SIGSTOP)
            wait_until(lambda: set_store(cluster, new_store, check=False) == 0, 90, "the change of the store")
            for node in paused_nodes if resumes_nodes else []:
                cluster.signal_node(node, signal.SIGCONT)
            for name in written_names:
                cluster.connect(name).execute("CREATE TABLE item AS SELECT 1 AS id")
            time.sleep(11)
        with Cluster("--query-nodes", "1") as restored:
            exit_status, _, _ = run_restore(restored, new_store)
            missing_names = [name for name in NAMES if restored.call_admin("GET", f"/v1/databases/{name}")[0] == 404
                             or name in written_names and not restored.connect(name).execute("SELECT to_regclass('item')").fetchone()[0]]
    if exit_status or missing_names:
        return f"`backup restore` of the new store exits with {exit_status} and lacks {len(missing_names)} of {len(NAMES)} databases or their tables"
    return None


run_case(lambda: check_change(resumes_nodes=True) or check_change(resumes_nodes=False))
