"""Promise (docs/backup.md, Restore a lost cluster): if an object is corrupt, `--database NAME --timestamp` can still return an earlier state.

An object whose changes all follow the timestamp is truncated. The restore must return the intact earlier state. CONTROL=1 deletes the object instead.
"""
import os
import pathlib
import tempfile

from backup_helpers import get_timestamp, run_restore, wait_for_upload
from cluster import Cluster, IS_CONTROL, run_case

FLAGS = ("--query-nodes", "1", "--storage-nodes", "1")


def list_objects(store):
    return set(pathlib.Path(store).glob("clusters/*/recent/*/*"))


def check():
    with tempfile.TemporaryDirectory() as store:
        with Cluster(*FLAGS, "--backup-url", store) as cluster:
            cluster.create_database("shop")
            cluster.connect("shop").execute("CREATE TABLE item AS SELECT 1 AS id")
            wait_for_upload(cluster)
            timestamp, earlier_objects = get_timestamp(), list_objects(store)
            cluster.connect("shop").execute("INSERT INTO item SELECT generate_series(2, 1000)")
            wait_for_upload(cluster)
        later_objects = list_objects(store) - earlier_objects
        assert later_objects, "the INSERT added no object"
        for path in later_objects:
            if IS_CONTROL:
                path.unlink()
            else:
                os.truncate(path, path.stat().st_size // 2)
        with Cluster(*FLAGS) as restored:
            exit_status, report, _ = run_restore(restored, store, "--database", "shop", "--timestamp", timestamp)
            if restored.call_admin("GET", "/v1/databases/shop")[0] != 200:
                return f"--timestamp before the truncated object exited with {exit_status}: {report['failures']}"
            assert restored.connect("shop").execute("TABLE item").fetchall() == [(1,)]
    return None


run_case(check)
