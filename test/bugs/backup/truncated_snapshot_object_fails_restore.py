"""A truncated object that only an old snapshot needs makes `backup restore` omit the whole database, although `backup verify` exits with 0.

Promise (docs/backup.md: Restore a lost cluster): the command "restores the rest, names what it lacks"; a database whose snapshots
are damaged is created without them (`lost snapshots`). `backup verify` prints `failed` if the latest state cannot be restored.

The objects of a database's first snapshot are truncated to 0 bytes, as by an interrupted copy. The cluster repairs the latest state, and
`backup verify` then exits with 0. After the loss of the cluster, `backup restore` fails with "EOF", and does so on each retry.

Cause: Store.readKeyRange in internal/backup/store.go returns io.EOF or io.ErrUnexpectedEOF for a short object. isDamagedObject in
verification.go accepts neither, so restoreRun.importSnapshots in snapshot_import.go fails the database instead of dropping the snapshot.

CONTROL=1 overwrites the objects with zeros, and keeps their size.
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
