"""Promise: `backup restore` returns every uploaded commit, or fails and names what it lacks.

A storage node crashes after an upload, and the cluster continues without it. After the loss of the cluster, the store lacks one object:
the manifest segment of that upload. CONTROL=1 keeps it.
"""
import pathlib
import tempfile
import time

from backup_helpers import run_restore
from cluster import Cluster, IS_CONTROL, run_case
from helpers import transfer_leadership, wait_until_replicated


def list_segments(store):
    return set(pathlib.Path(store).glob("clusters/*/manifests/*/*"))


def check():
    with tempfile.TemporaryDirectory() as store:
        with Cluster("--query-nodes", "1", "--backup-url", store, "--ranges-per-node=-1") as cluster:
            wait_until_replicated(cluster, min_range_count=1)
            cluster.create_database("shop")
            cluster.connect("shop").execute("CREATE TABLE item AS SELECT 1 AS id")
            # The next leader has then led the range before.
            for leader in cluster.get_nodes("storage"):
                transfer_leadership(cluster, "shop", leader)
                time.sleep(6)
            # The registration of a log reveals the loss of its only segment.
            assert cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})[0] == 201
            earlier_segments = list_segments(store)
            cluster.connect("shop").execute("INSERT INTO item VALUES (2)")
            assert cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})[0] == 201
            cluster.kill_node(leader)
            lost_segments = list_segments(store) - earlier_segments
            assert lost_segments, "the upload created no segment"
            time.sleep(15)
            cluster.create_database("later")
            assert cluster.call_admin("POST", "/v1/databases/later/snapshots", {})[0] == 201
        if not IS_CONTROL:
            for path in lost_segments:
                path.unlink()
        with Cluster("--query-nodes", "1") as cluster:
            exit_status, report, error_text = run_restore(cluster, store)
            assert exit_status == 0 or not IS_CONTROL and report["manifest_gaps"], error_text
            row_count = cluster.connect("shop").execute("SELECT count(*) FROM item").fetchone()[0]
            if row_count != 2:
                return f"`backup restore` exited with {exit_status} without {len(lost_segments)} segments: row_count is {row_count}, expected 2"


run_case(check)
