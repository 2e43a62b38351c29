"""Promise: an interrupted `backup restore` has no effect, and a snapshot keeps its state in every later cluster.

The store has served two clusters, each with one snapshot of the same database. `backup restore` is started with the wrong
--source-cluster, interrupted before the database appears, and repeated with the right one. The first attempt has left an archive that
also claims the database's first imported snapshot. The next `backup restore` can give that snapshot the other one's rows.
CONTROL=1 omits the interrupted attempt.
"""
import glob
import os
import signal
import subprocess
import tempfile
import time

from backup_helpers import make_restore_command, run_restore, wait_for_upload
from cluster import Cluster, IS_CONTROL, run_case


def find_cluster_id(store, known_ids):
    [cluster_id] = set(os.listdir(os.path.join(store, "clusters"))) - set(known_ids)
    return cluster_id


def create_snapshot(cluster, label):
    cluster.connect("shop").execute("UPDATE state SET label = %s", [label])
    status, snapshot = cluster.call_admin("POST", "/v1/databases/shop/snapshots", {"label": label})
    assert status == 201, (status, snapshot)
    return snapshot["id"]


def read_snapshot(cluster, snapshot_id):
    cluster.create_database("copy", source={"database": "shop", "snapshot_id": snapshot_id})
    label = cluster.connect("copy").execute("TABLE state").fetchone()[0]
    assert cluster.call_admin("DELETE", "/v1/databases/copy")[0] == 204
    return label


def check():
    with tempfile.TemporaryDirectory() as store:
        cluster_ids = []
        with Cluster("--backup-url", store) as cluster:
            cluster.create_database("shop")
            cluster.connect("shop").execute("CREATE TABLE state (label text); INSERT INTO state VALUES (''); CREATE TABLE item (id int PRIMARY KEY, body text)")
            old_snapshot_id = create_snapshot(cluster, "old")
            cluster.connect("shop").execute("INSERT INTO item SELECT g, repeat(md5(g::text), 8) FROM generate_series(1, 100000) g")
            wait_for_upload(cluster)
        cluster_ids.append(find_cluster_id(store, cluster_ids))

        with Cluster("--backup-url", store) as cluster:
            assert run_restore(cluster, store)[0] == 0
            cluster.connect("shop").execute("DROP TABLE item")
            assert cluster.call_admin("DELETE", f"/v1/databases/shop/snapshots/{old_snapshot_id}")[0] == 204
            snapshot_id = create_snapshot(cluster, "new")
            wait_for_upload(cluster)
        cluster_ids.append(find_cluster_id(store, cluster_ids))

        with Cluster("--backup-url", store) as cluster:
            wait_for_upload(cluster)
            cluster_ids.append(find_cluster_id(store, cluster_ids))
            if not IS_CONTROL:
                process = subprocess.Popen(make_restore_command(cluster, store, "--source-cluster", cluster_ids[0]), stdout=subprocess.DEVNULL)
                while process.poll() is None and not glob.glob(f"{store}/clusters/{cluster_ids[2]}/archives/" + "?" * 23):
                    time.sleep(0.005)
                process.send_signal(signal.SIGINT)
                process.wait()
                assert cluster.call_admin("GET", "/v1/databases/shop")[0] == 404, "the interrupt came after the database's creation"
            assert run_restore(cluster, store, "--source-cluster", cluster_ids[1])[0] == 0
            assert read_snapshot(cluster, snapshot_id) == "new"
            wait_for_upload(cluster)

        # The result depends on the order in which concurrent requests read the two archives.
        for attempt in range(1, 3 if IS_CONTROL else 9):
            with Cluster("--backup-url", store) as cluster:
                exit_status = run_restore(cluster, store, "--source-cluster", cluster_ids[2])[0]
                label = read_snapshot(cluster, snapshot_id)
                if label != "new":
                    return f"`backup restore` {attempt} exited with {exit_status}, and snapshot {snapshot_id} has the row {label!r} of a deleted snapshot, expected 'new'"


run_case(check)
