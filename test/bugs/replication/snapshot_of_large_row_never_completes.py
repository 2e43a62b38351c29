"""Promise: a node with an empty disk catches up, and each range gets its three replicas back.

A database has one row of 12 MB. The network is limited to 40 Mbit/s, at which that row takes 2.4 s, and one node's disk is replaced.
Runs in a private network namespace, and needs root and tc. With CONTROL=1, the same bytes are in 120 rows.
"""
import os
import shutil
import subprocess
import time

from cluster import Cluster, IS_CONTROL, run_case
from helpers import enter_network_namespace, get_status, list_ranges, wait_until_replicated

TOTAL_BYTES, ROW_COUNT = 12_000_000, 120 if IS_CONTROL else 1
RATE = os.environ.get("RATE", "40mbit")
REBUILD_TIMEOUT = 50


def read_sent_bytes():
    output = subprocess.run(["tc", "-s", "qdisc", "show", "dev", "lo"], check=True, capture_output=True, text=True).stdout
    return int(output.split("Sent ")[1].split()[0])


def check():
    enter_network_namespace()
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    with Cluster("--query-nodes", "1") as cluster:
        wait_until_replicated(cluster)
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute("CREATE TABLE item (id int PRIMARY KEY, body bytea)")
        for row_id in range(ROW_COUNT):
            connection.execute("INSERT INTO item VALUES (%s, %b)", [row_id, os.urandom(TOTAL_BYTES // ROW_COUNT)])
        time.sleep(2)
        subprocess.run(["tc", "qdisc", "add", "dev", "lo", "root", "tbf", "rate", RATE, "burst", "128k", "latency", "100ms"], check=True)
        node = cluster.get_nodes("storage")[2]
        cluster.kill_node(node)
        shutil.rmtree(node["data_dir"])
        cluster.restart_node(node)
        start_time = time.monotonic()
        while time.monotonic() - start_time < REBUILD_TIMEOUT:
            time.sleep(1)
            if all(node["node_id"] not in listed["replica_node_ids"] for listed in list_ranges(cluster)):
                print(f"rebuilt after {time.monotonic() - start_time:.0f} s and {read_sent_bytes() / 1e6:.0f} MB")
                return None
        return (f"a range of {TOTAL_BYTES / 1e6:.0f} MB is not rebuilt after {REBUILD_TIMEOUT} s and {read_sent_bytes() / 1e6:.0f} MB of "
                f"traffic; status: {get_status(cluster)}")


run_case(check)
