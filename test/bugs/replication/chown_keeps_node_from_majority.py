"""Promise: any two of three replicas that reach each other serve their range.

`chown -R` to the same owner, as a container's entry point or a configuration manager runs it, changes no byte of a node's own
disk, and the running node reports nothing. Later one peer fails and the node restarts. It takes its disk for a copy and waits
for the failed peer, so every database is unavailable. CONTROL=1 leaves out `chown`.
"""
import os
import subprocess
import time

from cluster import Cluster, IS_CONTROL, run_case
from helpers import read_restart_log, stop_node
from old_disk_steps import create_table, list_ids


def check():
    with Cluster("--query-nodes", "1") as cluster:
        connection = create_table(cluster)
        failed_node, restarted_node, _ = cluster.get_nodes("storage")
        if not IS_CONTROL:
            subprocess.run(["chown", "-R", str(os.getuid()), restarted_node["data_dir"]], check=True)
        connection.execute("INSERT INTO item VALUES (1)")
        time.sleep(3)
        cluster.kill_node(failed_node)
        connection.execute("INSERT INTO item VALUES (2)")
        stop_node(cluster, restarted_node)
        cluster.restart_node(restarted_node)
        time.sleep(15)
        if (ids := list_ids(cluster)) != [1, 2]:
            warnings = [line for line in read_restart_log(cluster, restarted_node).splitlines() if "copied" in line]
            return f"two nodes with their own disks run, but a query returned {ids}; the node logged {warnings}"


run_case(check)
