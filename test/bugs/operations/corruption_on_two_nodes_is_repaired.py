"""Expected: without a query of the corrupt rows, two nodes find and repair one flipped bit each, and no process exits.

One bit is in a data block. The other is in a table's footer, so that its node replaces the table and reopens its data directory.
One database is written meanwhile.
"""
import glob
import os
import re
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster, is_running, run_case, wait_until
from corruption import reset_scrub_progress
from helpers import get_status, stop_node, wait_until_replicated

DATABASE_COUNT, ROW_COUNT = 24, 1500


def flip_bit(node, select_offset):
    path = max(glob.glob(os.path.join(node["data_dir"], "**", "*.sst"), recursive=True), key=os.path.getsize)
    with open(path, "r+b") as table_file:
        offset = select_offset(os.path.getsize(path))
        os.pwrite(table_file.fileno(), bytes([os.pread(table_file.fileno(), 1, offset)[0] ^ 1]), offset)


def is_repaired(node):
    with urllib.request.urlopen(node["metrics_url"]) as response:
        metrics = dict(re.findall(r"^baltradb_storage_(\w+) (\S+)$", response.read().decode(), re.MULTILINE))
    return [metrics.get(name) for name in ("patched_tables_total", "corrupt_tables", "quarantined_replicas")] == ["1", "0", "0"]


def check():
    with Cluster("--node-memory", "512MiB") as cluster:
        for index in range(DATABASE_COUNT):
            cluster.create_database(f"app{index}")
            cluster.connect(f"app{index}").execute(
                "CREATE TABLE item (id int PRIMARY KEY, title text); CREATE TABLE event (id int PRIMARY KEY);"
                f"INSERT INTO item SELECT n, repeat(md5(random()::text), 30) FROM generate_series(1, {ROW_COUNT}) n")
        nodes, connection, latencies, stop_event = cluster.get_nodes("storage")[:2], cluster.connect("app0"), [], threading.Event()

        def insert_events():
            while not stop_event.wait(0.005):
                start_time = time.monotonic()
                connection.execute("INSERT INTO event VALUES (%s)", [len(latencies)])
                latencies.append(time.monotonic() - start_time)

        with ThreadPoolExecutor() as executor:
            writer = executor.submit(insert_events)
            try:
                for node, select_offset in zip(nodes, (lambda size: size // 3, lambda size: size - 1), strict=True):
                    wait_until_replicated(cluster)
                    stop_node(cluster, node)
                    flip_bit(node, select_offset)
                    reset_scrub_progress(node)
                    cluster.restart_node(node)
                wait_until_replicated(cluster)
                wait_until(lambda: all(not is_running(node["pid"]) or is_repaired(node) for node in nodes), 60, "both nodes are repaired")
            finally:
                stop_event.set()
            writer.result()
        print(f"insert_count={len(latencies)} max_latency={max(latencies):.3f}", flush=True)
        if exited_names := [node["name"] for node in nodes if not is_running(node["pid"])]:
            return f"{exited_names} exited"
        assert connection.execute("SELECT count(*) FROM event").fetchone()[0] == len(latencies)
        for index in range(DATABASE_COUNT):
            assert cluster.connect(f"app{index}").execute("SELECT sum(length(title)) FROM item").fetchone()[0] == ROW_COUNT * 960
        assert cluster.call_admin("POST", "/v1/check-consistency") == (200, {"inconsistencies": []})
        assert get_status(cluster)["corrupt_replica_count"] == 0


run_case(check)
