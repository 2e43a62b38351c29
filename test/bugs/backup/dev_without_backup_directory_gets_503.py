"""Promise: `baltradb dev` needs no setup.

The directory `backup` of a stopped cluster is deleted, once in place and once before a move of the data directory. CONTROL=1 keeps it.
"""
import shutil
import tempfile

from backup_helpers import run_restore, wait_for_upload
from cluster import Cluster, IS_CONTROL, run_case


def check():
    with tempfile.TemporaryDirectory() as directory:
        original, moved = directory + "/original", directory + "/moved"
        with Cluster("--query-nodes", "1", directory=original) as cluster:
            cluster.create_database("shop")
            cluster.connect("shop").execute("CREATE TABLE item AS SELECT 1 AS id")
            wait_for_upload(cluster)
        for data_directory in (original, moved):
            if not IS_CONTROL:
                shutil.rmtree(original + "/backup")
            shutil.move(original, data_directory)
            with Cluster("--query-nodes", "1", directory=data_directory) as cluster:
                status, body = cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})
                if status != 201:
                    return f"a snapshot in {data_directory} got {status}: {body}"
                wait_for_upload(cluster)
        with Cluster("--query-nodes", "1") as restored:
            exit_status, report, error = run_restore(restored, moved + "/backup", "--skip-snapshots")
            if exit_status or not restored.connect("shop").execute("TABLE item").rowcount:
                return f"the restore exited with {exit_status}, or lacks the row: {report} {error}"
    return None


run_case(check)
