"""Promise (docs/guarantees.md, Other promises): any moment of the restore window can be restored, also after a start with --accept-old-disk.

The node runs on after that start. A table's footer is then corrupted, so the node reopens its directory within the process, and peers repair it.
Clones at the timestamps of the commits during the reopening must succeed. CONTROL=1 starts the node without the flag.
"""
import base64
import glob
import os
import time

from backup_helpers import get_timestamp
from cluster import IS_CONTROL, PASSWORD, Cluster, run_case
from helpers import read_restart_log, stop_node, wait_until_replicated
from recovery_plan_steps import wait_until_restorable

COMMIT_COUNT, FOOTER_SIZE = 100, 50


def corrupt_largest_footer(node):
    path = max(glob.glob(os.path.join(node["data_dir"], "store", "**", "*.sst"), recursive=True), key=os.path.getsize)
    with open(path, "r+b") as table_file:
        os.pwrite(table_file.fileno(), b"\xff" * (FOOTER_SIZE - 10), os.path.getsize(path) - FOOTER_SIZE)


def check():
    with Cluster("--query-nodes", "1", "--node-cpus", "1") as cluster:
        wait_until_replicated(cluster)
        cluster.create_database("shop")
        connection, node = cluster.connect("shop"), cluster.get_nodes("storage")[-1]
        connection.execute("CREATE TABLE item (id int PRIMARY KEY); CREATE TABLE filler (body text)")
        connection.execute("INSERT INTO filler SELECT unnest(%s::text[])", [[base64.b64encode(os.urandom(750)).decode() for _ in range(500)]])
        time.sleep(3)
        stop_node(cluster, node)
        cluster.restart_node(node, node["command"] + ([] if IS_CONTROL else ["--accept-old-disk"]))
        time.sleep(4)
        wait_until_restorable(cluster)
        # The scrubber starts 10 s after the node.
        corrupt_largest_footer(node)
        timestamps = []
        for row_id in range(COMMIT_COUNT):
            connection.execute(f"INSERT INTO item VALUES ({row_id})")
            time.sleep(0.2)
            timestamps.append(get_timestamp())
        wait_until_restorable(cluster)
        assert "reopening the data directory" in read_restart_log(cluster, node)
        responses = [cluster.call_admin("POST", "/v1/databases", {"name": f"past{index}", "password": PASSWORD, "source": {"database": "shop", "timestamp": timestamp}})
                     for index, timestamp in enumerate(timestamps)]
    if details := [body["detail"] for status, body in responses if status != 201]:
        return f"{len(details)} of {COMMIT_COUNT} clones failed: {details[0]}"


run_case(check)
