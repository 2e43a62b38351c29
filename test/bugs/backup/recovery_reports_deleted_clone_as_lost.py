"""`range recover` does not report a clone as lost that was deleted before its first upload.

Promise (docs/operations.md, Recover lost ranges): the command exits with 1 if a database is suspended or lost, and one with a tombstone stays deleted.

Short-lived clones of a split database leave range bounds behind. Five of six nodes are then lost, so some of those ranges have no copy.
CONTROL=1 deletes the clones after their upload.
"""
import subprocess
import time

from backup_helpers import wait_for_upload
from cluster import BALTRADB, Cluster, IS_CONTROL, run_case
from helpers import wait_until_replicated


def check():
    with Cluster("--query-nodes", "1", "--storage-nodes", "6", "--node-cpus", "1", "--max-range-bytes", "256KiB", "--placement-interval", "100ms") as cluster:
        cluster.create_database("shop")
        cluster.connect("shop").execute("CREATE TABLE item AS SELECT repeat(md5(i::text), 40) FROM generate_series(1, 700) i")
        wait_until_replicated(cluster)
        wait_for_upload(cluster)
        for index in range(16):
            cluster.create_database(f"preview{index}", source={"database": "shop"})
            time.sleep(0.4)
            if IS_CONTROL:
                assert cluster.call_admin("POST", f"/v1/databases/preview{index}/snapshots", {})[0] == 201
            assert cluster.call_admin("DELETE", f"/v1/databases/preview{index}")[0] == 204
        time.sleep(6)
        for node in cluster.get_nodes("storage")[1:]:
            cluster.kill_node(node)
        time.sleep(4)
        command = [BALTRADB, "range", "recover", "--accept-data-loss", "--data-dir", cluster.directory]
        result = subprocess.run(command, capture_output=True, text=True, timeout=60)
        if 'database "preview' in result.stderr:
            return f"`range recover` exits with {result.returncode}: {result.stderr.splitlines()[0]}"
        assert result.returncode == 0, result.stderr


run_case(check)
