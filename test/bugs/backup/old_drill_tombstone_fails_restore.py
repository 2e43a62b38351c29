"""`backup restore` returns a database that was changed after a drill's deletion, also once retention has removed those changes.

Promise (docs/backup.md: Deleted databases): if the deleting cluster was not restored from the source, the database "returns if it has
such changes itself", that is, changes after the deletion.

A drill cluster restores a database and deletes it. The production cluster is later lost and replaced, with --ignore-deletions-in. The
replacement changes the database, which is then idle for longer than the restore window. The replacement's backup is restored.

To skip the hours, the script advances the clocks of those processes together, always forward.
CONTROL=1 skips no time.
"""
import os
import subprocess
import tempfile
import time

from backup_helpers import run_restore, wait_for_upload
from clock_offset import COLLECTION_PERIOD_SECONDS, advance_all_clocks
from cluster import BALTRADB, Cluster, IS_CONTROL, run_case

COLLECTION_COUNT = 0 if IS_CONTROL else 6


def get_cluster_id(cluster):
    return cluster.call_admin("GET", "/v1/backup")[1]["cluster_id"]


def check():
    with tempfile.TemporaryDirectory(prefix="baltradb-case-") as store:
        flags = ["--query-nodes", "1", "--backup-url", store]
        with Cluster(*flags) as cluster:
            cluster.create_database("shop")
            cluster.connect("shop").execute("CREATE TABLE item (id int PRIMARY KEY, body bytea); INSERT INTO item VALUES (1)")
            wait_for_upload(cluster)
            first_id = get_cluster_id(cluster)
        with Cluster(*flags) as cluster:
            assert run_restore(cluster, store)[0] == 0
            assert cluster.call_admin("DELETE", "/v1/databases/shop")[0] == 204
            drill_id = get_cluster_id(cluster)
        with Cluster(*flags) as cluster:
            assert run_restore(cluster, store, "--source-cluster", first_id, "--ignore-deletions-in", drill_id)[0] == 0
            subprocess.run([BALTRADB, "backup", "set-store", "--restore-window", "1h", "--data-dir", cluster.directory], check=True, capture_output=True, timeout=60)
            # The third update takes the changes above 2 MiB, which gives the database a base image at its last version.
            for _ in range(3):
                wait_for_upload(cluster)
                cluster.connect("shop").execute("UPDATE item SET body = %s", [os.urandom(900_000)])
            wait_for_upload(cluster)
            for collection_number in range(1, COLLECTION_COUNT + 1):
                # The first step also ends the manifest logs of the default window.
                advance_all_clocks(cluster, 86400 + collection_number * COLLECTION_PERIOD_SECONDS)
                time.sleep(5)
            second_id = get_cluster_id(cluster)
        with Cluster("--query-nodes", "1") as cluster:
            exit_status, report, _ = run_restore(cluster, store, "--source-cluster", second_id)
            if cluster.call_admin("GET", "/v1/databases/shop")[0] == 404:
                return f"`backup restore` exited with {exit_status}, and omitted a database that was changed after the drill's deletion: {report.get('failures')}"


run_case(check)
