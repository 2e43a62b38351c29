"""Promise (docs/backup.md): after `backup set-store`, every node uploads to the new store, whatever its --backup-url.

A rolling restart changes --backup-url on all nodes but one storage node. Each database then commits, and the cluster is lost 30 s later.
CONTROL=1 restarts that node too.
"""
import tempfile
import time

from backup_helpers import get_backup_metrics, run_restore, wait_for_upload
from cluster import Cluster, IS_CONTROL, run_case
from helpers import replace_flag, stop_node
from store_change import set_store

NAMES = [f"shop{index}" for index in range(6)]


def list_incomplete_names(store):
    with Cluster("--query-nodes", "1") as cluster:
        exit_status, report, _ = run_restore(cluster, store)
        missing_names = [name for name in NAMES if cluster.call_admin("GET", f"/v1/databases/{name}")[0] == 404]
        stale_names = [name for name in NAMES if name not in missing_names and not cluster.connect(name).execute("TABLE item").rowcount]
        print(store, exit_status, report, "missing:", missing_names, "stale:", stale_names)
        return missing_names + stale_names


def check():
    with tempfile.TemporaryDirectory() as directory:
        former_store, new_store = directory + "/former", directory + "/new"
        with Cluster("--query-nodes", "1", "--backup-url", former_store) as cluster:
            for name in NAMES:
                cluster.create_database(name)
                cluster.connect(name).execute("CREATE TABLE item (id int)")
                cluster.call_admin("POST", f"/v1/databases/{name}/isolate", {})
            wait_for_upload(cluster)
            set_store(cluster, new_store)
            for node in cluster.get_nodes("query") + cluster.get_nodes("storage")[0 if IS_CONTROL else 1:]:
                stop_node(cluster, node)
                node["command"] = replace_flag(node["command"], "--backup-url", new_store)
                cluster.restart_node(node)
                time.sleep(6)
            def hold_leaderships(duration):
                # Placement alone gives that node a database in only some runs. A degraded node refuses the transfer.
                for _ in range(duration * 5):
                    for name, node in zip(NAMES[::5], cluster.get_nodes("storage")):
                        cluster.call_admin("POST", f"/v1/databases/{name}/transfer-leadership", {"node_id": node["node_id"]})
                    time.sleep(0.2)

            hold_leaderships(5)
            for name in NAMES:
                cluster.connect(name).execute("INSERT INTO item VALUES (1)")
            hold_leaderships(30)
            print({name: get_backup_metrics(cluster, name) for name in ("lag_seconds", "pending_databases", "failures_total")})
            print([(node["degraded"], node["leader_count"]) for node in cluster.call_admin("GET", "/v1/nodes")[1]["nodes"] if node["role"] == "storage"])
        names = list_incomplete_names(new_store)
        if names and list_incomplete_names(former_store):
            return f"neither store has all commits from 30 s before the loss; `backup restore` of the new one lacks those of {names}"


run_case(check)
