"""Promise: a range gets its third replica back once --dead-node-timeout has passed, if a node is free.

One of four nodes has a slow disk until its replicas have moved away. The disk then recovers, and another node dies.
Needs root. With CONTROL=1, the disk is never slow.
"""
import shutil
import tempfile
import time

from cluster import Cluster, IS_CONTROL, run_case, wait_until
from fuse_disk import mount_disk
from helpers import enter_mount_namespace, get_status, list_ranges, wait_until_replicated

FLAGS = ("--storage-nodes", "4", "--query-nodes", "1", "--degraded-node-timeout=3s", "--dead-node-timeout=3s")
REPAIR_TIMEOUT = 30


def count_replicas(cluster, node):
    return sum(node["node_id"] in listed["replica_node_ids"] for listed in list_ranges(cluster))


def check_cluster(cluster, flush_delay):
    wait_until_replicated(cluster)
    slow_node, dead_node, *_ = cluster.get_nodes("storage")
    cluster.create_database("shop")
    if not IS_CONTROL:
        flush_delay.value = 0.3
        cluster.call_admin("POST", "/v1/databases/shop/isolate")
        for name in "abcdefgh":
            cluster.create_database("shop_" + name)
        wait_until(lambda: count_replicas(cluster, slow_node) == 0, 40, "the evacuation of the slow node")
        flush_delay.value = 0
    time.sleep(3)
    cluster.kill_node(dead_node)
    start_time = time.monotonic()
    while count_replicas(cluster, dead_node) > 0:
        if time.monotonic() - start_time > REPAIR_TIMEOUT:
            return (f"{REPAIR_TIMEOUT} s after a node died, {get_status(cluster)['under_replicated_range_count']} ranges are under-replicated, "
                    f"and the third running node, whose disk has recovered, has {count_replicas(cluster, slow_node)} replicas")
        time.sleep(0.5)
    print(f"repaired after {time.monotonic() - start_time:.0f} s")


def check():
    enter_mount_namespace()
    directory = tempfile.mkdtemp(prefix="baltradb-case-")
    try:
        with mount_disk(directory + "/storage-1") as flush_delay, Cluster(*FLAGS, directory=directory) as cluster:
            return check_cluster(cluster, flush_delay)
    finally:
        shutil.rmtree(directory, ignore_errors=True)


run_case(check)
