"""The leader of a database with thousands of snapshots stays within --memory.

docs/restore.md allows 10,000 snapshots, each "one small record", and docs/guarantees.md says that a node stays within --memory.

An almost empty database has 9,000 snapshots, and `backup restore` brings it to a new cluster. Its leader restarts, so that the next one
writes a checkpoint of the manifest, which lists the chain of each snapshot.

CONTROL=1 creates 500 snapshots.
"""
import concurrent.futures
import os
import time

from backup_helpers import get_timestamp, run_restore
from cluster import BASE_PORT, Cluster, IS_CONTROL, run_case, wait_until
from helpers import get_leader, stop_node, wait_until_replicated
from node_memory import MemoryMonitor

SNAPSHOT_COUNT = 500 if IS_CONTROL else 9000
MEMORY_LIMIT_MIB = 1024


def create_snapshot(cluster):
    status, body = cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})
    assert status == 201, body


def check():
    with Cluster("--query-nodes", "1") as source:
        source.create_database("shop")
        source.connect("shop").execute("CREATE TABLE item AS SELECT 1 AS id")
        with concurrent.futures.ThreadPoolExecutor(200) as pool:
            list(pool.map(create_snapshot, [source] * SNAPSHOT_COUNT))
        timestamp = get_timestamp()
        wait_until(lambda: (source.call_admin("GET", "/v1/backup")[1]["restorable_through"] or "") > timestamp, 60, "the upload")
        source.kill_all()
        with Cluster("--query-nodes", "1", base_port=BASE_PORT + 100) as cluster:
            wait_until_replicated(cluster)
            status, _, error = run_restore(cluster, os.path.join(source.directory, "backup"), "--database", "shop")
            assert status == 0, error
            monitor = MemoryMonitor(cluster)
            time.sleep(6)
            leader = get_leader(cluster, "shop")
            stop_node(cluster, leader)
            cluster.restart_node(leader)
            deadline = time.monotonic() + 60
            while time.monotonic() < deadline and monitor.get_peak_mib("storage") < 2 * MEMORY_LIMIT_MIB:
                time.sleep(0.5)
            print("peak resident memory of the nodes in MiB:", monitor.peak_mib)
            if (peak_mib := monitor.get_peak_mib("storage")) > MEMORY_LIMIT_MIB:
                return f"a storage node reached {peak_mib} MiB with --memory 1GiB"
    return None


run_case(check)
