"""Promise: a node refuses an unknown protocol, and an acknowledged setval takes effect.

A cluster of the release in BALTRADB_RELEASED has its storage nodes replaced one at a time. A query node of that release
must then be refused, or its setval must take effect. With CONTROL=1, the query nodes are replaced too.
"""
import os
import time

import psycopg

from cluster import BALTRADB, Cluster, IS_CONTROL, run_case
from sequence_steps import fetch_value


def check():
    with Cluster(binary=os.environ["BALTRADB_RELEASED"]) as cluster:
        cluster.create_database("shop")
        cluster.connect("shop").execute("CREATE SEQUENCE invoice_number")
        for node in cluster.get_nodes(None if IS_CONTROL else "storage"):
            cluster.kill_node(node)
            cluster.restart_node(node, [BALTRADB, *node["command"][1:]])
            time.sleep(2)
        try:
            client = cluster.connect("shop", connect_timeout=20)
            client.execute("SELECT setval('invoice_number', 100)")
        except psycopg.Error as error:
            if IS_CONTROL:
                raise
            print("refused:", error)
            return None
        if (value := fetch_value(client, "SELECT nextval('invoice_number')")) != 101:
            return f"expected 101 after an acknowledged setval of 100, got {value}"


run_case(check)
