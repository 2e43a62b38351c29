"""Promise: a checksum error stops the node with a message that names the cause.

One bit of a stopped node's Pebble MANIFEST is flipped, at several offsets in turn. With CONTROL=1, no bit is flipped.
"""
import glob
import re
import time

from cluster import Cluster, IS_CONTROL, run_case
from helpers import read_restart_log, stop_node, wait_until_replicated

OFFSET_SHARES = [0.3, 0.2, 0.4, 0.5, 0.6]


def run_attempt(offset_share):
    with Cluster("--query-nodes", "1") as cluster:
        node = cluster.get_nodes("storage")[1]
        wait_until_replicated(cluster)
        cluster.create_database("shop")
        cluster.connect("shop").execute("CREATE TABLE item (id int); INSERT INTO item VALUES (1)")
        stop_node(cluster, node)
        engine_path = node["data_dir"] + "/store/engine"
        with open(max(glob.glob(engine_path + "/MANIFEST-*")), "r+b") as manifest:
            content = bytearray(manifest.read())
            content[int(len(content) * offset_share)] ^= 0 if IS_CONTROL else 1
            manifest.seek(0)
            manifest.write(content)
        table_paths = set(glob.glob(engine_path + "/*.sst"))
        cluster.restart_node(node)
        time.sleep(3)
        log = read_restart_log(cluster, node)
        if panic := re.search(r"^panic: .*", log, re.MULTILINE):
            deleted_count = len(table_paths - set(glob.glob(engine_path + "/*.sst")))
            return f"the node accepted the damaged MANIFEST, deleted {deleted_count} of {len(table_paths)} table files, began to serve, and crashed with {panic[0]!r}"


def check():
    for offset_share in OFFSET_SHARES[:1] if IS_CONTROL else OFFSET_SHARES * 2:
        if violation := run_attempt(offset_share):
            return violation


run_case(check)
