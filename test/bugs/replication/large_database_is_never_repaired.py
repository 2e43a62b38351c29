"""Promise (docs/operations.md): a dead node's replicas are rebuilt on the other nodes.

A database's uncompressed size is half of each node's disk, and a node has no replica of its home range. CONTROL=1 loads a fifth of the rows.
"""
from cluster import Cluster, IS_CONTROL, run_case, wait_until
from helpers import find_node, list_ranges, wait_until_replicated
from loop_disks import create_cluster_directory, enter_mount_namespace, get_used_mib

DISK_MIB = 1024


def check():
    flags = ("--query-nodes", "1", "--storage-nodes", "4", "--dead-node-timeout", "2s")
    with create_cluster_directory(DISK_MIB, 4) as directory, Cluster(*flags, directory=directory) as cluster:
        wait_until_replicated(cluster)
        cluster.create_database("app")
        with cluster.connect("app") as connection:
            connection.execute("CREATE TABLE item (id serial PRIMARY KEY, body text)")
            for _ in range(DISK_MIB // 5 if IS_CONTROL else DISK_MIB):
                connection.execute("INSERT INTO item (body) SELECT repeat('x', 8192) FROM generate_series(1, 64)")
        dead_id = list_ranges(cluster, "app")[0]["replica_node_ids"][0]
        cluster.kill_node(find_node(cluster, dead_id))

        def is_repaired():
            ranges = list_ranges(cluster, "app")
            return ranges and all(len(set(listed["replica_node_ids"]) - {dead_id}) == 3 for listed in ranges)

        try:
            wait_until(is_repaired, 60)
        except TimeoutError:
            return f"60 s after node {dead_id} died, the disks use {get_used_mib(cluster)} of {DISK_MIB} MiB, and the ranges are {list_ranges(cluster, 'app')}"


enter_mount_namespace()
run_case(check)
