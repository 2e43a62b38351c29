"""Expected: a corrupt table of any size is repaired from a peer, and its node keeps running.

The only row of the table has a long, compressible key, which exceeds the file's size. With CONTROL=1 the key is short.
"""
import base64
import contextlib
import glob
import os
import re
import time
import urllib.request

from cluster import Cluster, IS_CONTROL, is_running, run_case
from helpers import read_restart_log, stop_node, wait_until_replicated

URL = "https://example.org/search?" + "filter%5B%5D=on&" * (1 if IS_CONTROL else 120)
REPAIR_TIMEOUT_SECONDS = 40


def try_corrupt_row(node, title):
    """Flips one bit of title if its row is the only one of a table, and reports whether it has."""
    for path in glob.glob(node["data_dir"] + "/store/engine/*.sst"):
        with open(path, "r+b") as table_file:
            content = table_file.read()
            # The keys of rows start with d. A compaction adds the catalog record with page_pkey.
            if (offset := content.find(title[4:20].encode())) >= 0 and b"d\0\0\0" in content[:100] and b"page_pkey" not in content:
                os.pwrite(table_file.fileno(), bytes([content[offset] ^ 1]), offset)
                print(f"flipped one bit at offset {offset} of a table of {len(content)} bytes")
                return True
    return False


def insert_and_corrupt_row(cluster, connection, node):
    """Leaves node stopped. A stop flushes the memtable, as 10 s without a write do."""
    for attempt in range(8):
        title = base64.b64encode(os.urandom(24)).decode()
        connection.execute("INSERT INTO page VALUES (%s, %s)", [f"{URL}page={attempt}", title])
        time.sleep(1)
        stop_node(cluster, node)
        if try_corrupt_row(node, title):
            return title
        cluster.restart_node(node)
        time.sleep(3)
        wait_until_replicated(cluster)
    raise RuntimeError("each flush was compacted at once")


def is_repaired(node):
    with contextlib.suppress(OSError), urllib.request.urlopen(node["metrics_url"], timeout=2) as response:
        metrics = dict(re.findall(r"^baltradb_storage_(\w+) (\S+)$", response.read().decode(), re.MULTILINE))
        return metrics.get("patched_tables_total", "0") != "0" and metrics.get("corrupt_tables") == "0"
    return False


def start_and_observe(cluster, node):
    """Returns whether the node has exited before a repair."""
    cluster.restart_node(node)
    deadline = time.monotonic() + REPAIR_TIMEOUT_SECONDS
    while time.monotonic() < deadline and is_running(node["pid"]) and not is_repaired(node):
        time.sleep(0.2)
    time.sleep(1)
    return not is_running(node["pid"])


def check():
    with Cluster("--query-nodes", "1", "--node-memory", "512MiB") as cluster:
        wait_until_replicated(cluster)
        cluster.create_database("shop")
        connection, node = cluster.connect("shop"), cluster.get_nodes("storage")[2]
        connection.execute("CREATE TABLE page (url text PRIMARY KEY, title text)")
        title = insert_and_corrupt_row(cluster, connection, node)
        with contextlib.suppress(FileNotFoundError):
            os.remove(node["data_dir"] + "/store/scrub-progress")  # The next daily pass starts now.
        exit_count = 0
        while exit_count < 2 and start_and_observe(cluster, node):
            exit_count += 1
        assert (title,) in connection.execute("SELECT title FROM page").fetchall()
        if exit_count:
            return f"the node exited after {exit_count} of its starts: {read_restart_log(cluster, node).splitlines()[-1][:400]}"
        assert is_repaired(node), "the node did not find the corrupt table"
        return None


run_case(check)
