"""Many databases of one node each commit one row behind a store with a fast link and a high latency, while four others keep taking snapshots."""
import concurrent.futures
import contextlib
import json
import os
import threading
import time
import urllib.request

import psycopg

from backup_helpers import Minio, get_backup_metrics, run_restore, wait_for_upload
from cluster import BASE_PORT, Cluster, IS_CONTROL
from store_proxy import StoreProxy

SNAPSHOT_NAMES = [f"editor{index}" for index in range(4)]
MAX_LAG_SECONDS = 11


def run_query(cluster, name, query, *parameters):
    request = urllib.request.Request(cluster.info["admin_urls"][0] + "/sql", json.dumps({"query": query, "params": parameters}).encode(),
                                     {"Neon-Connection-String": cluster.get_url(name)})
    with urllib.request.urlopen(request, timeout=120) as response:
        return json.load(response)["rows"]


def insert_row(cluster, name, row_size):
    """Returns the time of the acknowledgment."""
    run_query(cluster, name, "INSERT INTO item VALUES (1, $1)", "\\x" + os.urandom(row_size).hex())
    return time.monotonic()


def create_snapshots(cluster, name):
    """Each snapshot requests an immediate upload. Runs until the cluster is lost."""
    with contextlib.suppress(OSError, KeyError, psycopg.OperationalError), cluster.connect(name) as connection:
        while True:
            connection.execute("INSERT INTO item VALUES (0)")
            cluster.call_admin("POST", f"/v1/databases/{name}/snapshots", {})


def check_small_commits(database_count, row_size, latency_seconds):
    """Loses the cluster once it reports a lag of MAX_LAG_SECONDS, or that long after the last commit. CONTROL=1 leaves out the latency."""
    names = [f"shop{index}" for index in range(database_count)]
    with concurrent.futures.ThreadPoolExecutor(16) as executor, Minio(BASE_PORT + 95) as minio, StoreProxy(BASE_PORT + 96, minio.port) as proxy:
        with Cluster("--query-nodes", "1", "--storage-nodes", "1", "--backup-url", minio.get_url(proxy.port)) as cluster:
            cluster.create_database("template")
            cluster.connect("template").execute("CREATE TABLE item (id int, content bytea)")
            list(executor.map(lambda name: cluster.create_database(name, source={"database": "template"}), names + SNAPSHOT_NAMES))
            # The node measures the link's rate with this upload.
            cluster.connect("template").execute("INSERT INTO item VALUES (0, %b)", [os.urandom(8_000_000)])
            wait_for_upload(cluster)
            if not IS_CONTROL:
                proxy.should_stall = lambda method, path: time.sleep(latency_seconds)
            for name in SNAPSHOT_NAMES:
                threading.Thread(target=create_snapshots, args=(cluster, name), daemon=True).start()
            acknowledgment_times = list(executor.map(lambda name: insert_row(cluster, name, row_size), names))
            while time.monotonic() < max(acknowledgment_times) + MAX_LAG_SECONDS and max(get_backup_metrics(cluster, "lag_seconds")) < MAX_LAG_SECONDS + 0.5:
                time.sleep(0.1)
            due_names = [name for name, acknowledged in zip(names, acknowledgment_times, strict=True) if acknowledged <= time.monotonic() - MAX_LAG_SECONDS]
        with Cluster("--query-nodes", "1", "--storage-nodes", "1") as restored:
            assert run_restore(restored, minio.get_url())[0] == 0
            if late_count := sum(not rows for rows in executor.map(lambda name: run_query(restored, name, "SELECT id FROM item"), due_names)):
                return f"`backup restore` lacks {late_count} of the {len(due_names)} commits that were acknowledged {MAX_LAG_SECONDS} s before the loss of the cluster"
    return None
