"""When all three disks take 0.7 s per sync, no statement fails (docs/replication.md, Liveness and elections).

A log write queues behind the syncs of the checkpoint, and so at times exceeds 1.5 s. Needs root, FUSE and mkfs.ext4. With CONTROL=1, a sync takes 0.2 s.
"""
import collections
import concurrent.futures
import contextlib
import re
import shutil
import tempfile
import time
import urllib.request

import psycopg

from cluster import Cluster, IS_CONTROL, run_case
from fuse_disk import mount_disk
from helpers import enter_mount_namespace, wait_until_replicated

SYNC_SECONDS = 0.2 if IS_CONTROL else 0.7
DATABASE_COUNT, LOAD_SECONDS = 16, 45


def list_errors(connection, statement, end_time):
    sqlstates = []
    while time.monotonic() < end_time:
        try:
            connection.execute(statement)
        except psycopg.Error as error:
            sqlstates.append(f"{statement.split()[0]} {error.sqlstate}")
        time.sleep(0.1)
    return sqlstates


def count_log_writes_above_three_seconds(node):
    text = urllib.request.urlopen(node["metrics_url"]).read().decode()
    short_count, total_count = (int(re.search(rf'log_write_duration_seconds_bucket{{le="{bound}"}} (\d+)', text)[1]) for bound in (r"2\.98\d*", r"\+Inf"))
    return total_count - short_count


def run_load(cluster, flush_delays):
    wait_until_replicated(cluster)
    connections = []
    for index in range(DATABASE_COUNT):
        cluster.create_database(f"app{index}")
        connections.append(cluster.connect(f"app{index}"))
        connections[-1].execute("CREATE TABLE item (id int)")
    for flush_delay in flush_delays:
        flush_delay.value = SYNC_SECONDS
    statements, end_time = ["TABLE item", "INSERT INTO item VALUES (1)"] * DATABASE_COUNT, time.monotonic() + LOAD_SECONDS
    with concurrent.futures.ThreadPoolExecutor(DATABASE_COUNT) as executor:
        errors = collections.Counter(sum(executor.map(list_errors, connections, statements, [end_time] * DATABASE_COUNT), []))
    for flush_delay in flush_delays:
        flush_delay.value = 0
    if errors:
        long_write_count = sum(map(count_log_writes_above_three_seconds, cluster.get_nodes("storage")))
        return f"three connected nodes with {long_write_count} log writes above 3 s gave the errors {dict(errors)} in {LOAD_SECONDS} s"


def check():
    enter_mount_namespace()
    directory = tempfile.mkdtemp(prefix="baltradb-case-")
    try:
        with contextlib.ExitStack() as stack:
            flush_delays = [stack.enter_context(mount_disk(f"{directory}/storage-{number}")) for number in (1, 2, 3)]
            return run_load(stack.enter_context(Cluster("--query-nodes", "1", directory=directory)), flush_delays)
    finally:
        shutil.rmtree(directory, ignore_errors=True)


run_case(check)
