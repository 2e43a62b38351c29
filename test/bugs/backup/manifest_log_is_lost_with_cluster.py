"""Promise (CHANGELOG.md): `backup restore` names a missing object and exits with 1.

The cluster is lost directly after an acknowledged snapshot. The store has every extent, but lacks every object with the name of the manifest log of the last upload.
CONTROL=1 keeps that log.
"""
import pathlib
import tempfile

from backup_helpers import run_restore
from cluster import Cluster, IS_CONTROL, run_case, wait_until


def list_segments(store):
    return set(pathlib.Path(store).glob("clusters/*/manifests/*/*"))


def has_checkpoint(segment):
    return segment.name.split(".")[6] != "0"


def check():
    with tempfile.TemporaryDirectory() as store:
        with Cluster("--storage-nodes", "1", "--query-nodes", "1", "--backup-url", store, "--ranges-per-node=-1") as cluster:
            wait_until(lambda: cluster.call_admin("GET", "/v1/backup")[1].get("restorable_through"), 60, "restorable_through")
            # Without a checkpoint, the manifest has a gap in any case.
            wait_until(lambda: any(map(has_checkpoint, list_segments(store))), 60, "a checkpoint")
            cluster.create_database("shop")
            connection = cluster.connect("shop")
            connection.execute("CREATE TABLE item AS SELECT 1 AS id")
            assert cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})[0] == 201
            # The restarted node appends to a new log.
            cluster.kill_node(cluster.get_nodes("storage")[0])
            earlier_segments = list_segments(store)
            cluster.restart_node(cluster.get_nodes("storage")[0])
            cluster.connect("shop").execute("INSERT INTO item VALUES (2)")
            assert cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})[0] == 201
        lost_segments = {segment for segment in list_segments(store) - earlier_segments if not has_checkpoint(segment)}
        assert lost_segments, "the upload created no segment"
        if not IS_CONTROL:
            for log_nonce in {path.name.split(".")[0] for path in lost_segments}:
                for path in list(pathlib.Path(store).rglob(f"{log_nonce}.*")):
                    path.unlink()
        with Cluster("--query-nodes", "1") as restored:
            exit_status, report, error_text = run_restore(restored, store)
            assert exit_status == 0 or not IS_CONTROL and report and report["manifest_gaps"], error_text
            row_count = restored.connect("shop").execute("TABLE item").rowcount
            snapshot_count = len(restored.call_admin("GET", "/v1/databases/shop/snapshots")[1]["snapshots"])
            if exit_status == 0 and (row_count, snapshot_count) != (2, 2):
                return f"`backup restore` exited with 0 without {len(lost_segments)} segments: {row_count=} and {snapshot_count=}, expected 2 and 2"
    return None


run_case(check)
