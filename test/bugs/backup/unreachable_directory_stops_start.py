"""Promise: an unreachable store stops no commit, and nodes restart with no further step.

While the filesystem of a directory store is unreachable, a node exits at its start. After a restart of the storage nodes,
no database serves. CONTROL=1 restarts them with a reachable store.
"""
import contextlib
import os
import time

import psycopg

from cluster import Cluster, IS_CONTROL, is_running, run_case
from silent_mount import SilentMount, enter_mount_namespace


def check():
    with Cluster() as cluster, contextlib.ExitStack() as mounts:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        if not IS_CONTROL:
            mounts.enter_context(SilentMount(os.path.join(cluster.directory, "backup"))).disconnect()
        connection.execute("CREATE TABLE item (id int PRIMARY KEY)")
        for node in cluster.get_nodes("storage"):
            cluster.kill_node(node)
        time.sleep(1)
        for node in cluster.get_nodes("storage"):
            cluster.restart_node(node)
        try:
            connection.execute("INSERT INTO item VALUES (1)")
        except psycopg.Error as error:
            running_count = sum(is_running(node["pid"]) for node in cluster.get_nodes("storage"))
            with open(os.path.join(cluster.directory, "restarted-0.log")) as log:
                return f"the INSERT got {error.sqlstate}, and {running_count} of 3 storage nodes run: {' '.join(log.read().split())[-200:]}"


enter_mount_namespace()
run_case(check)
