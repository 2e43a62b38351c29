"""Promise (docs/operations/backup.md): `backup restore` exits with 0 only if every live database has returned.

A rolling change of --backup-url omits three of seven storage nodes, and the cluster is lost 30 s later. CONTROL=1 omits one node.
"""
import tempfile
import time

from backup_helpers import run_restore, wait_for_upload
from cluster import Cluster, IS_CONTROL, run_case
from operator_steps import replace_flag, stop_node, wait_until_live, wait_until_replicated

NAMES = [f"shop{index}" for index in range(48)]


def check() -> str | None:
    with tempfile.TemporaryDirectory() as former_store, tempfile.TemporaryDirectory() as new_store:
        with Cluster("--query-nodes", "1", "--storage-nodes", "7", "--node-cpus", "1", "--backup-url", former_store) as cluster:
            time.sleep(20)
            wait_until_replicated(cluster)
            for name in NAMES:
                cluster.create_database(name)
            wait_for_upload(cluster)
            for node in sorted(cluster.get_nodes("storage"), key=lambda node: node["node_id"])[:6 if IS_CONTROL else 4]:
                stop_node(cluster, node)
                cluster.restart_node(node, replace_flag(node["command"], "--backup-url", new_store))
                time.sleep(3)
                wait_until_live(cluster, node)
            time.sleep(30)
        for store in (new_store, former_store):
            with Cluster("--query-nodes", "1") as restored:
                exit_status, _, _ = run_restore(restored, store)
                missing_names = [name for name in NAMES if restored.call_admin("GET", f"/v1/databases/{name}")[0] == 404]
            # The flags do not change the setting, so the former store must remain complete.
            if missing_names and (exit_status == 0 or store == former_store):
                return f"`backup restore` of {store} exits with {exit_status} and lacks {len(missing_names)} of {len(NAMES)} databases"
    return None


run_case(check)
