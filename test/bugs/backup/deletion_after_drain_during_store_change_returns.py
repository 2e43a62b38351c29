"""Promise (CHANGELOG.md): a deletion is final through `backup restore` and a change of the store.

After `backup set-store`, the four newest of seven storage nodes get the new --backup-url. One of them dies and is drained.
Every database is then deleted through a query node with the former flag, and the cluster is lost 15 s later.
CONTROL=1 does not drain the dead node.
"""
import tempfile
import time

from backup_helpers import run_restore, wait_for_upload
from cluster import Cluster, IS_CONTROL, run_case
from operator_steps import replace_flag, stop_node, wait_until_live, wait_until_replicated
from store_change import set_store

NAMES = [f"shop{index}" for index in range(24)]


def check() -> str | None:
    with tempfile.TemporaryDirectory() as former_store, tempfile.TemporaryDirectory() as new_store:
        with Cluster("--query-nodes", "1", "--storage-nodes", "7", "--node-cpus", "1", "--backup-url", former_store) as cluster:
            time.sleep(20)
            wait_until_replicated(cluster)
            for name in NAMES:
                cluster.create_database(name)
                cluster.connect(name).execute("CREATE TABLE item AS SELECT 1 AS id")
            wait_for_upload(cluster)
            changed_nodes = sorted(cluster.get_nodes("storage"), key=lambda node: node["node_id"])[3:]
            set_store(cluster, new_store)
            for node in changed_nodes:
                stop_node(cluster, node)
                cluster.restart_node(node, replace_flag(node["command"], "--backup-url", new_store))
                time.sleep(3)
                wait_until_live(cluster, node)
            time.sleep(20)
            cluster.kill_node(changed_nodes[-1])
            time.sleep(10)
            if not IS_CONTROL:
                assert cluster.call_admin("POST", f"/v1/nodes/{changed_nodes[-1]['node_id']}/drain")[0] == 202
            time.sleep(15)
            deleted_names = [name for name in NAMES if cluster.call_admin("DELETE", f"/v1/databases/{name}")[0] == 204]
            time.sleep(15)
        print("acknowledged deletions:", len(deleted_names))
        with Cluster("--query-nodes", "1") as restored:
            print(run_restore(restored, new_store)[:2])
            returned_names = [name for name in deleted_names if restored.call_admin("GET", f"/v1/databases/{name}")[0] == 200
                              and restored.connect(name).execute("TABLE item").rowcount]
    if returned_names:
        return f"`backup restore` of the new store returns the rows of {len(returned_names)} of {len(deleted_names)} databases whose deletion got 204"
    return None


run_case(check)
