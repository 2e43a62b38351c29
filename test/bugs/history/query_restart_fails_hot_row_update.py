"""Promise: a rolling restart fails no statement on a surviving connection.

Clients on all query nodes update one row and return it; the row has about 1 KB. The query nodes are restarted one at a time
with SIGTERM. CONTROL=1 returns only the counter, which is below the 512 bytes that storage keeps of a forwarded result.
"""
import signal
import threading
import time
import urllib.request

import psycopg

from cluster import Cluster, IS_CONTROL, is_running, run_case, wait_until

QUERY_NODE_COUNT, CLIENTS_PER_NODE, ROUND_COUNT = 3, 6, 4
UPDATE = "UPDATE post SET like_count = like_count + 1 WHERE id = 1 RETURNING " + ("like_count" if IS_CONTROL else "*")


def is_healthy(url):
    try:
        return urllib.request.urlopen(url + "/healthz", timeout=1).status == 200
    except OSError:
        return False


def check():
    with Cluster("--query-nodes", str(QUERY_NODE_COUNT)) as cluster:
        cluster.create_database("blog")
        cluster.connect("blog").execute("CREATE TABLE post (id int PRIMARY KEY, like_count bigint CHECK (like_count >= 0), body text);"
                                        "INSERT INTO post VALUES (1, 0, repeat('x', 1000))")
        is_finished, failures = threading.Event(), []

        def run_client(query_index):
            while not is_finished.is_set():
                try:
                    with cluster.connect("blog", query_index) as connection:
                        while not is_finished.is_set():
                            try:
                                connection.execute(UPDATE)
                            except psycopg.Error as error:
                                # This raises an error unless the connection has survived.
                                time.sleep(0.5)
                                connection.execute("SELECT 1")
                                failures.append(f"{error.sqlstate} {error.diag.message_primary}")
                except psycopg.Error:
                    time.sleep(0.1)

        threads = [threading.Thread(target=run_client, args=(index % QUERY_NODE_COUNT,), daemon=True) for index in range(QUERY_NODE_COUNT * CLIENTS_PER_NODE)]
        for thread in threads:
            thread.start()
        restart_count = 0
        while restart_count < ROUND_COUNT * QUERY_NODE_COUNT and not failures:
            time.sleep(3)
            index = restart_count % QUERY_NODE_COUNT
            node = cluster.get_nodes("query")[index]
            cluster.signal_node(node, signal.SIGTERM)
            wait_until(lambda: not is_running(node["pid"]), 30, "node exit")
            cluster.restart_node(node)
            wait_until(lambda: is_healthy(cluster.info["admin_urls"][index]), 30, "/healthz")
            restart_count += 1
            time.sleep(0.6)
        is_finished.set()
        for thread in threads:
            thread.join()
        if failures:
            return f"{len(failures)} statements on surviving connections failed within {restart_count} restarts by SIGTERM: {failures[0]}"


run_case(check)
