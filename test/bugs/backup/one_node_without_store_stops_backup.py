"""Promise: every commit reaches the store within 10 s, and one node's fault is survived.

One of three storage nodes cannot reach the store; the other four nodes can. It keeps its leaderships, so the databases that it
leads have no backup. The cluster is lost OBSERVATION_SECONDS after a commit in each database. CONTROL=1 leaves the link intact.
"""
import concurrent.futures
import os
import tempfile
import time

from backup_helpers import Minio, run_restore, wait_for_upload
from cluster import BASE_PORT, Cluster, IS_CONTROL, run_case
from operator_steps import stop_node, wait_until_live, wait_until_replicated
from store_proxy import StoreProxy

OBSERVATION_SECONDS = int(os.environ.get("OBSERVATION_SECONDS", "45"))
NAMES = [f"shop{index}" for index in range(24)]


def request_snapshot(cluster, name):
    try:
        return cluster.call_admin("POST", f"/v1/databases/{name}/snapshots", {}, timeout=OBSERVATION_SECONDS)[0]
    except OSError:
        return "no answer"


def check():
    with Minio(BASE_PORT + 95) as minio, tempfile.NamedTemporaryFile("w") as hosts_file:
        # All nodes share one URL. Only one of them resolves its host to the proxy.
        print("127.0.0.2 localhost", file=hosts_file, flush=True)
        url = minio.get_url().replace("127.0.0.1", "localhost")
        with StoreProxy(minio.port, minio.port, "127.0.0.2") as proxy, Cluster("--backup-url", url) as cluster:
            wait_until_replicated(cluster)
            node = cluster.get_nodes("storage")[2]
            stop_node(cluster, node)
            cluster.restart_node(node, ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /etc/hosts && exec "$@"', hosts_file.name, *node["command"]])
            wait_until_live(cluster, node)
            for name in NAMES:
                cluster.create_database(name)
                with cluster.connect(name) as connection:
                    connection.execute("CREATE TABLE item (id int PRIMARY KEY)")
            for name in NAMES[:2]:
                cluster.call_admin("POST", f"/v1/databases/{name}/transfer-leadership", {"node_id": node["node_id"]})
            wait_for_upload(cluster)

            proxy.should_stall = lambda method, path: not IS_CONTROL
            for name in NAMES:
                with cluster.connect(name) as connection:
                    connection.execute("INSERT INTO item VALUES (1)")
            deadline = time.monotonic() + OBSERVATION_SECONDS
            with concurrent.futures.ThreadPoolExecutor(len(NAMES)) as pool:
                statuses = list(pool.map(lambda name: request_snapshot(cluster, name), NAMES))
            if set(statuses) != {201}:
                time.sleep(max(0, deadline - time.monotonic()))
            print("snapshots:", {status: statuses.count(status) for status in set(statuses)})
            print("node:", [entry for entry in cluster.call_admin("GET", "/v1/nodes")[1]["nodes"] if entry["node_id"] == node["node_id"]])
        with Cluster("--backup-url", minio.get_url()) as cluster:
            exit_status = run_restore(cluster, minio.get_url())[0]
            stale_names = [name for name in NAMES if cluster.connect(name).execute("SELECT count(*) FROM item").fetchone()[0] != 1]
            if stale_names:
                return f"`backup restore` exited with {exit_status}, and {len(stale_names)} of {len(NAMES)} databases lack a commit that was {OBSERVATION_SECONDS} s old"


run_case(check)
