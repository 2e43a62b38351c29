"""Promise (docs/guarantees.md): a node stays within --memory.

One storage node is stopped while 24 databases in different ranges each insert one row of 9 MB. It restarts with empty caches, and catches up from the log.
Probable cause: a deduplicated entry has half the size of its batch, so the log retains twice as many rows, and one bulk write expands the entries of
all ranges. The control uses rows of 3 kB.
"""
import os
import time

from cluster import IS_CONTROL, Cluster, run_case
from helpers import read_restart_log, stop_node, wait_until_replicated

MEMORY_MIB, DATABASE_COUNT, ROW_SIZE = 512, 24, 3000 if IS_CONTROL else 9_000_000


def get_peak_resident_mib(node):
    with open(f"/proc/{node['pid']}/status") as status_file:
        return next(int(line.split()[1]) >> 10 for line in status_file if line.startswith("VmHWM"))


def check():
    with Cluster("--query-nodes", "1", "--node-memory", f"{MEMORY_MIB}MiB", "--query-flag=--memory=2GiB", "--ranges-per-node", "12") as cluster:
        wait_until_replicated(cluster, min_range_count=36)
        connections = []
        for index in range(DATABASE_COUNT):
            cluster.create_database(f"shop{index}")
            connections.append(cluster.connect(f"shop{index}"))
            connections[-1].execute("CREATE TABLE document (id int PRIMARY KEY, body bytea)")
        follower = cluster.get_nodes("storage")[2]
        stop_node(cluster, follower)
        for connection in connections:
            connection.execute("INSERT INTO document VALUES (1, %b)", [os.urandom(ROW_SIZE)])
        cluster.restart_node(follower)
        time.sleep(4)
        wait_until_replicated(cluster, timeout=90)
        time.sleep(3)
        peak_mib = get_peak_resident_mib(follower)
        print("peak resident MiB", peak_mib, "snapshot count", read_restart_log(cluster, follower).count("installed a snapshot"))
        if peak_mib > MEMORY_MIB:
            return f"the follower reached {peak_mib} MiB with --memory {MEMORY_MIB}MiB"
    return None


run_case(check)
