"""Promise: `backup restore` returns every live database.

A cluster of b8828e1 was restored from a backup. During an outage of its store, `shop` is deleted and created again. The cluster is upgraded, and the store returns.
CONTROL=1 upgrades before the deletion.
"""
import os
import subprocess
import tempfile
import time

from backup_helpers import Minio, run_restore, wait_for_upload
from cluster import BALTRADB, BASE_PORT, Cluster, IS_CONTROL, run_case

RELEASED = os.environ["BALTRADB_RELEASED"]


def upgrade_cluster(cluster):
    cluster.kill_all()
    cluster.binary = BALTRADB
    cluster.start()


def check():
    with tempfile.TemporaryDirectory() as first_store, Minio(BASE_PORT + 95) as minio:
        with Cluster("--query-nodes", "1", "--backup-url", first_store, binary=RELEASED) as cluster:
            time.sleep(40)  # The ID of shop must exceed the versions of the next cluster.
            cluster.create_database("shop")
            wait_for_upload(cluster)
        with Cluster("--query-nodes", "1", "--backup-url", minio.get_url(), binary=RELEASED) as cluster:
            subprocess.run([RELEASED, "backup", "restore", "--backup-url", first_store, "--data-dir", cluster.directory, "--skip-snapshots"], check=True)
            wait_for_upload(cluster)
            if IS_CONTROL:
                upgrade_cluster(cluster)
            minio.kill()
            print("DELETE:", cluster.call_admin("DELETE", "/v1/databases/shop")[0])
            cluster.create_database("shop")
            cluster.connect("shop").execute("CREATE TABLE item AS SELECT 1")
            upgrade_cluster(cluster)
            minio.start()
            time.sleep(5)
            wait_for_upload(cluster)
        with Cluster("--query-nodes", "1") as cluster:
            exit_status, report, _ = run_restore(cluster, minio.get_url())
            if exit_status or cluster.call_admin("GET", "/v1/databases/shop")[0] != 200:
                return f"`backup restore` exited with {exit_status}: {report}"


run_case(check)
