"""Promise: `range recover` loses only commits that the lost replicas alone had, and a tombstone of storage format 2 does not count for a
database with changes from over an hour later.

On the earlier release, a drill restores `shop` into another cluster and deletes that copy. The tombstone is dated two days back, in place of
a wait. Production is upgraded, takes a commit and loses two nodes. `range recover` deletes its live `shop`.
Needs BALTRADB_RELEASED, the binary of b8828e1. CONTROL=1 omits the drill's deletion.
"""
import glob
import os
import subprocess
import time

from backup_helpers import make_restore_command
from cluster import BALTRADB, BASE_PORT, Cluster, IS_CONTROL, run_case, wait_until
from old_disk_steps import create_table, list_ids
from operator_steps import recover_unavailable_ranges


def check():
    released_binary = os.environ["BALTRADB_RELEASED"]
    with Cluster("--query-nodes", "1", binary=released_binary) as cluster:
        store = os.path.join(cluster.directory, "backup")
        create_table(cluster).execute("INSERT INTO item VALUES (1)")
        assert cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})[0] == 201
        with Cluster("--query-nodes", "1", "--backup-url", store, binary=released_binary, base_port=BASE_PORT + 100) as drill:
            subprocess.run([released_binary, *make_restore_command(drill, store, "--database", "shop")[1:]], check=True, capture_output=True)
            assert list_ids(drill) == [1]
            assert IS_CONTROL or drill.call_admin("DELETE", "/v1/databases/shop")[0] == 204
        for path in glob.glob(store + "/deleted/shop.*"):
            os.utime(path, (time.time() - 48 * 3600,) * 2)
        for node in cluster.get_nodes():
            cluster.kill_node(node)
        for node in cluster.get_nodes():
            cluster.restart_node(node, [BALTRADB, *node["command"][1:]])
        wait_until(lambda: list_ids(cluster) == [1], 60, "the upgraded cluster")
        cluster.connect("shop").execute("INSERT INTO item VALUES (2)")
        time.sleep(3)
        for node in cluster.get_nodes("storage")[1:]:
            cluster.kill_node(node)
        time.sleep(4)
        recover_unavailable_ranges(cluster)
        if (ids := list_ids(cluster)) != [1, 2]:
            return f"after `range recover`, item has {ids}, expected [1, 2], and GET gives {cluster.call_admin('GET', '/v1/databases/shop')[0]}"


run_case(check)
