"""A cancel request that reaches another query node is forwarded to one that has just started (docs/sql.md, Connecting).

The first query node lists its peers while the second is down. The second restarts and runs a write, whose cancel request reaches the first node, as it can
behind a load balancer. The control waits until the list has expired.
"""
import contextlib
import signal
import socket
import subprocess
import threading
import time

import psycopg

from cluster import IS_CONTROL, PASSWORD, Cluster, run_case, wait_until
from helpers import stop_node


def copy_bytes(source, destination):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            destination.sendall(data)
        destination.shutdown(socket.SHUT_WR)


def start_proxy(addresses):
    """Forwards its nth connection to addresses[n], and returns its port."""
    listener = socket.create_server(("127.0.0.1", 0))

    def accept_connections():
        for address in addresses:
            sockets = listener.accept()[0], socket.create_connection(address.split(":"))
            for pair in (sockets, sockets[::-1]):
                threading.Thread(target=copy_bytes, args=pair, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return listener.getsockname()[1]


def can_log_in(cluster, query_index):
    with contextlib.suppress(psycopg.OperationalError), cluster.connect("shop", query_index):
        return True
    return False


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        observer, node = cluster.connect("shop", 0), cluster.get_nodes("query")[1]
        observer.execute("CREATE TABLE items (id int)")
        stop_node(cluster, node)
        time.sleep(5)
        observer.execute("SELECT count(*) FROM pg_stat_activity")
        cluster.restart_node(node)
        wait_until(lambda: can_log_in(cluster, 1), 30, "a login on the restarted node")
        time.sleep(7 if IS_CONTROL else 2)  # HAProxy uses a node after two checks, one second apart.
        port = start_proxy(cluster.info["sql_addrs"][::-1])
        client = subprocess.Popen(["psql", f"postgres://shop:{PASSWORD}@127.0.0.1:{port}/shop?sslmode=disable", "-c",
                                   "INSERT INTO items SELECT 1 FROM pg_sleep(6)"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        local_observer = cluster.connect("shop", 1)
        wait_until(lambda: local_observer.execute("SELECT count(*) FROM pg_stat_activity WHERE query LIKE 'INSERT%'").fetchone()[0], 5, "the insert")
        client.send_signal(signal.SIGINT)
        output = client.communicate(timeout=30)[0]
        assert "Cancel request sent" in output, output
        if observer.execute("SELECT count(*) FROM items").fetchone()[0]:
            return "a write committed about 6 s after its cancel request had reached another query node"


run_case(check)
