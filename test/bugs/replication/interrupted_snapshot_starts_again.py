"""The snapshot of a new replica of a packed range resumes after a pause of 5 s of its receiver (docs/replication.md, Snapshots).

The receiver has saved over 64 MiB. With CONTROL=1 the same database counts as large.
"""
import contextlib
import glob
import os
import shutil
import signal
import time

from cluster import Cluster, IS_CONTROL, run_case, wait_until
from helpers import read_restart_log, wait_until_replicated

ROW_COUNT, SAVED_BYTES, PAUSE_SECONDS = 14_000, 90 << 20, 5
RANDOM_BODY = "(SELECT string_agg(encode(sha256((id || ':' || part)::bytea), 'base64'), '') FROM generate_series(1, 200) part)"
FLAGS = ("--max-range-bytes", "32MiB", "--max-isolated-range-bytes", "8GiB") if IS_CONTROL else ()


def get_incoming_bytes(node):
    total_bytes = 0
    for path in glob.glob(node["data_dir"] + "/store/snapshots/incoming-*/*.sst"):
        with contextlib.suppress(FileNotFoundError):
            total_bytes += os.path.getsize(path)
    return total_bytes


def check():
    with Cluster("--query-nodes", "1", "--node-memory", "512MiB", *FLAGS) as cluster:
        wait_until_replicated(cluster)
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute("CREATE TABLE item (id int PRIMARY KEY, body text)")
        for first_id in range(0, ROW_COUNT, 500):
            connection.execute(f"INSERT INTO item SELECT id, {RANDOM_BODY} FROM generate_series({first_id}, {first_id + 499}) id")
        node = cluster.get_nodes("storage")[2]
        cluster.kill_node(node)
        shutil.rmtree(node["data_dir"])
        cluster.restart_node(node)
        wait_until(lambda: get_incoming_bytes(node) > SAVED_BYTES, 60, "a partial snapshot")
        cluster.signal_node(node, signal.SIGSTOP)
        saved_mib = get_incoming_bytes(node) >> 20
        time.sleep(PAUSE_SECONDS)
        cluster.signal_node(node, signal.SIGCONT)
        time.sleep(2)
        wait_until_replicated(cluster, timeout=90)
        if "resuming a snapshot" not in read_restart_log(cluster, node) and (unused_mib := get_incoming_bytes(node) >> 20):
            return f"the snapshot started again after a pause of {PAUSE_SECONDS} s at {saved_mib} MiB, and {unused_mib} MiB of saved tables are unused"
        return None


run_case(check)
