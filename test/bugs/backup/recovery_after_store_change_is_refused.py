"""Promise: a database whose tombstone is in the store stays deleted after `range recover`, and a refusal names a next step that keeps it so.

While one node is down, the cluster gets another store and deletes a database. The other nodes are then lost.
The survivor's replicas name the former identity, so the recovery is refused. The error's only advice was a start without --backup-url, which
returns the deleted database. CONTROL=1 keeps the store.
"""
import os
import pathlib
import re
import tempfile
import time

from backup_helpers import wait_for_upload
from cluster import Cluster, IS_CONTROL, run_case
from operator_steps import list_ranges, recover_unavailable_ranges, stop_node, wait_until_live, wait_until_replicated
from store_change import set_store


def restart_with_store(cluster, node, former_store, store):
    stop_node(cluster, node)
    node["command"] = [part.replace(former_store, store) for part in node["command"]]
    cluster.restart_node(node)


def check():
    with tempfile.TemporaryDirectory() as directory:
        former_store = os.path.join(directory, "former")
        store = former_store if IS_CONTROL else os.path.join(directory, "new")
        with Cluster("--query-nodes", "1", "--ranges-per-node=-1", "--backup-url", former_store) as cluster:
            wait_until_replicated(cluster)
            cluster.create_database("shop")
            cluster.connect("shop").execute("CREATE TABLE item AS SELECT 'private' AS note")
            wait_for_upload(cluster)
            time.sleep(1)
            *lost_nodes, survivor = cluster.get_nodes("storage")
            stop_node(cluster, survivor)
            set_store(cluster, store)
            for node in lost_nodes + cluster.get_nodes("query"):
                restart_with_store(cluster, node, former_store, store)
            time.sleep(15)
            assert cluster.call_admin("DELETE", "/v1/databases/shop")[0] == 204
            for node in lost_nodes:
                cluster.kill_node(node)
            restart_with_store(cluster, survivor, former_store, store)
            wait_until_live(cluster, survivor)
            time.sleep(8)  # A recovery waits for a node that has just started, which is not under test here.
            for listed in list_ranges(cluster):
                status, body = cluster.call_admin("POST", f"/v1/ranges/{listed['range_id']}/recover", {"accept_data_loss": True})
                if status == 409:
                    if "without --backup-url" in body["detail"]:
                        return f"the refusal advises a start that returns the deleted database: {body['detail']}"
                    if not (advice := re.search(r"create the empty object (\S+)", body["detail"])):
                        return f"the recovery is refused with a readable store, and names no way to use it: {body['detail']}"
                    pathlib.Path(store, advice[1]).touch()
            recover_unavailable_ranges(cluster)
            if (status := cluster.call_admin("GET", "/v1/databases/shop")[0]) != 404:
                return f"GET of the deleted database got {status} after the recovery, expected 404"


run_case(check)
