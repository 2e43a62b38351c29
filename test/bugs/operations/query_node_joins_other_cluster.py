"""Promise: /healthz gives 200 once a node has joined its cluster and serves.

One of three storage nodes is started with the data directory of another cluster. A query node that starts then takes its cluster
identity from a random --join address, although the two other addresses disagree, and keeps it after the mistake is corrected.
A query node that refuses to start passes. CONTROL=1 restarts the storage node with its own directory.
"""
import time
import urllib.error
import urllib.request

import psycopg

from cluster import BASE_PORT, Cluster, IS_CONTROL, is_running, run_case
from operator_steps import replace_flag, stop_node, wait_until_live

START_COUNT = 15


def is_healthy(cluster):
    try:
        return urllib.request.urlopen(cluster.info["admin_urls"][1] + "/healthz", timeout=2).status == 200
    except (urllib.error.URLError, OSError):
        return False


def try_login(cluster):
    """Returns the error of a login through the second query node, or None."""
    try:
        cluster.connect("shop", 1, connect_timeout=15).close()
    except psycopg.Error as error:
        return " ".join(str(error).split())


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1", base_port=BASE_PORT + 100) as other_cluster, Cluster() as cluster:
        other_directory = other_cluster.get_nodes("storage")[0]["data_dir"]
        other_cluster.kill_all()
        cluster.create_database("shop")
        storage_node, query_node = cluster.get_nodes("storage")[2], cluster.get_nodes("query")[1]
        stop_node(cluster, storage_node)
        cluster.restart_node(storage_node, None if IS_CONTROL else replace_flag(storage_node["command"], "--data-dir", other_directory))
        time.sleep(2)
        for start_index in range(START_COUNT):
            cluster.kill_node(query_node)
            cluster.restart_node(query_node)
            time.sleep(1)
            if is_running(query_node["pid"]) and is_healthy(cluster) and (first_error := try_login(cluster)):
                stop_node(cluster, storage_node)
                cluster.restart_node(storage_node)
                wait_until_live(cluster, storage_node)
                time.sleep(3)
                later_error = try_login(cluster)
                return (f"after start {start_index + 1}, /healthz gives 200 but a correct login gets: {first_error}; with the storage node "
                        f"corrected, healthy={is_healthy(cluster)} and the login gets: {later_error}")


run_case(check)
