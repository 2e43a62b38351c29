"""A planned stop of one query node fails POST /sql requests that clients send to deploy/haproxy.cfg.

The control stops no node.
"""
import collections
import http.client
import signal
import threading
import time

from balancer import Balancer
from cluster import IS_CONTROL, Cluster, is_running, run_case, wait_until

CLIENT_COUNT, STOP_COUNT = 16, 8


def send_requests(balancer, outcomes, stop_event):
    connection = balancer.connect_http()
    while not stop_event.is_set():
        try:
            balancer.send_query(connection, "shop", "INSERT INTO events DEFAULT VALUES")
            response = connection.getresponse()
            response.read()
            outcomes.append(response.status)
        except (OSError, http.client.HTTPException) as error:
            outcomes.append(type(error).__name__)
            connection.close()


def check():
    with Cluster("--query-nodes", "3") as cluster:
        cluster.create_database("shop")
        with cluster.connect("shop") as connection:
            connection.execute("CREATE TABLE events (id uuid PRIMARY KEY DEFAULT gen_random_uuid())")
        with Balancer(cluster) as balancer:
            outcomes, stop_event = [], threading.Event()
            threads = [threading.Thread(target=send_requests, args=(balancer, outcomes, stop_event), daemon=True) for _ in range(CLIENT_COUNT)]
            for thread in threads:
                thread.start()
            for stop_index in range(STOP_COUNT):
                time.sleep(3)
                index = stop_index % len(balancer.node_http_ports)
                node = cluster.get_nodes("query")[index]
                if not IS_CONTROL:
                    cluster.signal_node(node, signal.SIGTERM)
                    wait_until(lambda: not is_running(node["pid"]), description="node exit")
                    cluster.restart_node(node)
                    wait_until(lambda: balancer.is_serving(balancer.node_http_ports[index]), description="node start")
            stop_event.set()
            for thread in threads:
                thread.join()
            counts = collections.Counter(outcomes)
            with cluster.connect("shop") as connection:
                row_count = connection.execute("SELECT count(*) FROM events").fetchone()[0]
            if counts != {200: row_count}:
                return f"{STOP_COUNT} planned stops gave the outcomes {dict(counts)}, and {row_count} stored rows"


run_case(check)
