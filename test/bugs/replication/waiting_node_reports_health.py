"""Promise: /healthz gives 200 once a node has joined and serves.

A node whose directory was moved by a copy waits for a peer that is down, and neither votes nor answers. Its /healthz gives 200,
and `node list` shows it as live and not degraded, so a rolling restart continues. CONTROL=1 keeps the directory in place.
"""
import re
import time
import urllib.error
import urllib.request

from cluster import Cluster, IS_CONTROL, run_case
from helpers import stop_node
from old_disk_steps import copy_disk, create_table, list_ids, restore_disk


def get_health_status(node):
    address = re.search(r"--metrics-listen[= ](\S+)", " ".join(node["command"])).group(1)
    try:
        return urllib.request.urlopen(f"http://{address}/healthz", timeout=5).status
    except urllib.error.HTTPError as error:
        return error.code


def check():
    with Cluster("--query-nodes", "1") as cluster:
        create_table(cluster)
        failed_node, moved_node, _ = cluster.get_nodes("storage")
        cluster.kill_node(failed_node)
        stop_node(cluster, moved_node)
        if not IS_CONTROL:
            restore_disk(moved_node, copy_disk(cluster, moved_node))
        cluster.restart_node(moved_node)
        time.sleep(5)
        if list_ids(cluster) is None and get_health_status(moved_node) == 200:
            return "the node waits for its peer and no range has a majority, but its /healthz gives 200"


run_case(check)
