"""Promise (docs/backup.md, Restore a lost cluster): a database whose snapshots are damaged is created without them.

The objects of a database's first snapshot are truncated to 0 bytes, as by an interrupted copy. The cluster repairs the latest state, and is lost.
`backup restore` must return that state. CONTROL=1 overwrites the objects with zeros, and keeps their size.
"""
import glob
import os
import subprocess
import tempfile

from backup_helpers import run_restore, wait_for_upload
from cluster import BALTRADB, Cluster, IS_CONTROL, run_case, wait_until


def is_backup_verified(store):
    return subprocess.run([BALTRADB, "backup", "verify", "--backup-url", store], capture_output=True, timeout=60).returncode == 0


def check():
    with tempfile.TemporaryDirectory(prefix="baltradb-case-") as store:
        with Cluster("--query-nodes", "1", "--backup-url", store) as cluster:
            cluster.create_database("shop")
            connection = cluster.connect("shop")
            connection.execute("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
            assert cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})[0] == 201
            wait_for_upload(cluster)
            for path in glob.glob(f"{store}/clusters/*/recent/*/*"):
                content = bytes(os.path.getsize(path) if IS_CONTROL else 0)
                with open(path, "wb") as stored_object:
                    stored_object.write(content)
            assert not is_backup_verified(store)
            wait_until(lambda: is_backup_verified(store), 90, "exit status 0 of `backup verify`")
            connection.execute("INSERT INTO item VALUES (2)")
            wait_for_upload(cluster)
        assert is_backup_verified(store)
        with Cluster("--query-nodes", "1") as cluster:
            exit_status, report, _ = run_restore(cluster, store)
            if cluster.call_admin("GET", "/v1/databases/shop")[0] == 404:
                return f"`backup verify` exited with 0, but `backup restore` exited with {exit_status} without the database: {report.get('failures')}"
            assert cluster.connect("shop").execute("TABLE item").fetchall() == [(1,), (2,)]


run_case(check)
