"""Promise: two replicas that reach each other serve their range, whatever happens to the third.

Packets above 1,400 bytes to one storage node are dropped, as after an MTU mismatch, so it gets heartbeats but no large appends.
A database that another node leads then updates a row of 5 MB. Runs in a private network namespace, and needs root and nft.
With CONTROL=1, all TCP packets to that node are dropped.
"""
import subprocess
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case
from helpers import enter_network_namespace, get_status, transfer_leadership, wait_until_replicated

UPDATE_COUNT = 12
ROW_BYTES = 5_000_000


def check():
    enter_network_namespace()
    with Cluster("--query-nodes", "1") as cluster:
        wait_until_replicated(cluster)
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute("CREATE TABLE document (id int PRIMARY KEY, body text); INSERT INTO document VALUES (1, '')")
        leader_node, _, faulty_node = cluster.get_nodes("storage")
        time.sleep(3)
        transfer_leadership(cluster, "shop", leader_node)
        port = faulty_node["command"][faulty_node["command"].index("--listen") + 1].split(":")[1]
        rule = f"tcp dport {port} meta length > {0 if IS_CONTROL else 1400} drop"
        subprocess.run(["nft", f"table ip fault {{ chain output {{ type filter hook output priority 0; {rule}; }}; }}"], check=True)
        outcomes = []
        while len(outcomes) < UPDATE_COUNT and len(outcomes) - outcomes.count("UPDATE 1") < 3:
            try:
                outcomes.append(connection.execute("UPDATE document SET body = repeat(%s, %s)", ["ab"[len(outcomes) % 2], ROW_BYTES]).statusmessage)
            except psycopg.Error as error:
                outcomes.append(error.sqlstate)
        if outcomes.count("UPDATE 1") < len(outcomes):
            is_degraded = any(node["degraded"] for node in cluster.call_admin("GET", "/v1/nodes")[1]["nodes"])
            return f"with one faulty follower, the updates ended with {outcomes}; a node is degraded: {is_degraded}; the status is {get_status(cluster)}"


run_case(check)
