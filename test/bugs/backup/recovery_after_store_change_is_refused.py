"""Promise: a database whose tombstone is in the store stays deleted after `range recover`, and a refusal names a next step that keeps it so.

While one node is down, the cluster gets another store and deletes a database. The other nodes are then lost.
After `--abandon-former`, the survivor's replicas name only the former identity, so the recovery is refused. A start without --backup-url
would return the deleted database, so the error must not advise it. This script copies the store, and restart_after_abandoned_store_is_unavailable abandons it. CONTROL=1 keeps the store.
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


def check(*change_flags):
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
            if not IS_CONTROL:
                set_store(cluster, store, *change_flags)
            for node in lost_nodes + cluster.get_nodes("query"):
                restart_with_store(cluster, node, former_store, store)
            time.sleep(15)
            status, body = cluster.call_admin("DELETE", "/v1/databases/shop")
            if status != 204:
                return f"expected 204 from the deletion, got {status}: {body}"
            for node in lost_nodes:
                cluster.kill_node(node)
            restart_with_store(cluster, survivor, former_store, store)
            wait_until_live(cluster, survivor)
            time.sleep(8)  # A recovery waits for a node that has just started, which is not under test here.
            refusal_count = 0
            for listed in list_ranges(cluster):
                status, body = cluster.call_admin("POST", f"/v1/ranges/{listed['range_id']}/recover", {"accept_data_loss": True})
                if status == 409:
                    refusal_count += 1
                    if "without --backup-url" in body["detail"]:
                        return f"the refusal advises a start that returns the deleted database: {body['detail']}"
                    if not (advice := re.search(r"create the empty object (\S+)", body["detail"])):
                        return f"the recovery is refused with a readable store, and names no way to use it: {body['detail']}"
                    pathlib.Path(store, advice[1]).touch()
            assert refusal_count or IS_CONTROL or not change_flags, "no recovery was refused, so the advice is untested"
            recover_unavailable_ranges(cluster)
            if (status := cluster.call_admin("GET", "/v1/databases/shop")[0]) != 404:
                return f"GET of the deleted database got {status} after the recovery, expected 404"


if __name__ == "__main__":
    run_case(check)
