"""Promise: a snapshot returns only once the backup has its commits. A deletion is confirmed only with its tombstone.

The store is a shared directory. One storage node and one query node restart while their machine has not mounted it, so they see an
empty mount point. They take it for an emptied store, and write to it. A snapshot gets 201 from a query node that sees the real store,
and a deletion gets 204. The mount is then repaired. Needs root, for a mount namespace. CONTROL=1 restarts them with the mount.
"""
import tempfile
import time
import urllib.request

from backup_helpers import get_backup_metrics, run_restore, wait_for_upload
from cluster import PASSWORD, Cluster, IS_CONTROL, run_case, wait_until
from operator_steps import stop_node, wait_until_live, wait_until_replicated


def is_serving(cluster, query_index):
    try:
        return urllib.request.urlopen(cluster.info["admin_urls"][query_index] + "/healthz", timeout=2).status == 200
    except OSError:
        return False


def restart_nodes(cluster, nodes, command_prefix):
    for node in nodes:
        stop_node(cluster, node)
        cluster.restart_node(node, command_prefix + node["command"])
    wait_until_live(cluster, nodes[0])
    wait_until(lambda: is_serving(cluster, 1), description="the query node's start")


def check():
    with tempfile.TemporaryDirectory() as mount_point:
        store, violations = mount_point + "/store", []
        with Cluster("--backup-url", store) as cluster:
            wait_until_replicated(cluster)
            for name in ("shop", "blog"):
                cluster.create_database(name)
                cluster.connect(name).execute("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
            wait_for_upload(cluster)
            nodes = [cluster.get_nodes("storage")[2], cluster.get_nodes("query")[1]]
            hide_mount = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs empty "$0" && exec "$@"', mount_point]
            restart_nodes(cluster, nodes, [] if IS_CONTROL else hide_mount)
            for name in ("shop", "blog"):
                wait_until(lambda: cluster.call_admin("POST", f"/v1/databases/{name}/transfer-leadership", {"node_id": nodes[0]["node_id"]})[0] == 204)
            deletion_status = cluster.call_admin("DELETE", "/v1/databases/blog", query_index=1)[0]
            cluster.connect("shop").execute("INSERT INTO item VALUES (2)")
            snapshot_status, snapshot = cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})
            time.sleep(6)
            print({name: get_backup_metrics(cluster, name) for name in ("lag_seconds", "failures_total")})

            restart_nodes(cluster, nodes, [])
            time.sleep(2)
            wait_for_upload(cluster)
            if snapshot_status == 201:
                source = {"database": "shop", "snapshot_id": snapshot["id"]}
                status, body = cluster.call_admin("POST", "/v1/databases", {"name": "copy", "password": PASSWORD, "source": source})
                if status != 201:
                    print(body["detail"])
                    violations.append(f"a snapshot got 201, but after the repair its clone gets {status}")
        with Cluster("--backup-url", store) as cluster:
            print(run_restore(cluster, store)[:2])
            if deletion_status == 204 and cluster.call_admin("GET", "/v1/databases/blog")[0] == 200:
                violations.append("a deletion got 204, but `backup restore` returns the database")
        return "; ".join(violations)


run_case(check)
