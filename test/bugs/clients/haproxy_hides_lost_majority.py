"""If two of three storage nodes are down, every query node fails /healthz, so deploy/haproxy.cfg has no server left.

A login is then closed without an error, and POST /sql gets HAProxy's HTML page with status 503, in place of 57P03.
The control connects to a query node directly.
"""
import time

import psycopg

from balancer import Balancer
from cluster import IS_CONTROL, Cluster, run_case
from operator_steps import wait_until_replicated


def check():
    with Cluster() as cluster:
        wait_until_replicated(cluster)
        cluster.create_database("shop")
        cluster.connect("shop").execute("CREATE TABLE item (id int)")
        with Balancer(cluster) as balancer:
            for node in cluster.get_nodes("storage")[:2]:
                cluster.kill_node(node)
            time.sleep(25)
            connection = balancer.connect_http(balancer.node_http_ports[0] if IS_CONTROL else None)
            balancer.send_query(connection, "shop", "TABLE item")
            response = connection.getresponse()
            body, sql_error = response.read(), None
            try:
                psycopg.connect(cluster.get_url("shop") if IS_CONTROL else balancer.get_url("shop")).execute("TABLE item")
            except psycopg.Error as error:
                sql_error = str(error)
            if b"57P03" not in body or "no majority" not in sql_error:
                return f"POST /sql gave {response.status} {body[:60]}, and a login gave {sql_error!r}"


run_case(check)
