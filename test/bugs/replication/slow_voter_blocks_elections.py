"""Promise: two replicas that reach each other serve their range, and statements wait through a failover.

One node's syncs take SYNC_SECONDS, which is below the 1.5 s at which it reports itself down. Another node is killed.
The ranges that it led must elect a leader. With CONTROL=1, the killed node leads none of the databases, whose commits
then also wait for the slow disk. Needs root, FUSE and mkfs.ext4.
"""
import concurrent.futures
import re
import shutil
import tempfile
import time
import urllib.request

import psycopg

from cluster import Cluster, IS_CONTROL, run_case
from fuse_disk import mount_disk
from helpers import enter_mount_namespace, list_ranges, transfer_leadership, wait_until_replicated

SYNC_SECONDS = 0.7
DATABASE_COUNT = 4
OUTAGE_TIMEOUT = 30


def insert_row(connection):
    """Returns the SQLSTATEs of the failed attempts, and the time until the first success."""
    start_time, sqlstates = time.monotonic(), []
    while time.monotonic() - start_time < OUTAGE_TIMEOUT:
        try:
            connection.execute("INSERT INTO item VALUES (1)")
            break
        except psycopg.Error as error:
            sqlstates.append(error.sqlstate)
    return sqlstates, round(time.monotonic() - start_time, 1)


def read_log_write_totals(node):
    text = urllib.request.urlopen(node["metrics_url"]).read().decode()
    return [float(re.search(rf"storage_log_write_duration_seconds_{name} (\S+)", text)[1]) for name in ("sum", "count")]


def run_failover(cluster, flush_delay):
    wait_until_replicated(cluster)
    killed_node, slow_node, healthy_node = cluster.get_nodes("storage")
    names, connections = [f"app{index}" for index in range(DATABASE_COUNT)], []
    for name in names:
        cluster.create_database(name)
        connections.append(cluster.connect(name))
        connections[-1].execute("CREATE TABLE item (id int)")
    flush_delay.value = SYNC_SECONDS
    for _ in range(20):
        connections[0].execute("INSERT INTO item VALUES (0)")
        time.sleep(0.2)
    for name in names:
        transfer_leadership(cluster, name, healthy_node if IS_CONTROL else killed_node)
    print("leaders:", [list_ranges(cluster, name)[0]["leader_node_id"] for name in names], "killed:", killed_node["node_id"])
    cluster.kill_node(killed_node)
    start_sum, start_count = read_log_write_totals(slow_node)
    with concurrent.futures.ThreadPoolExecutor(DATABASE_COUNT) as executor:
        outcomes = list(executor.map(insert_row, connections))
    end_sum, end_count = read_log_write_totals(slow_node)
    flush_delay.value = 0
    description = f"with a mean log write of {(end_sum - start_sum) / (end_count - start_count):.2f} s on one of two live nodes, the errors and seconds until a commit were {outcomes}"
    print(description)
    return description if any(sqlstates for sqlstates, _ in outcomes) else None


def check():
    enter_mount_namespace()
    directory = tempfile.mkdtemp(prefix="baltradb-case-")
    try:
        with mount_disk(directory + "/storage-2") as flush_delay, Cluster("--query-nodes", "1", directory=directory) as cluster:
            return run_failover(cluster, flush_delay)
    finally:
        shutil.rmtree(directory, ignore_errors=True)


run_case(check)
