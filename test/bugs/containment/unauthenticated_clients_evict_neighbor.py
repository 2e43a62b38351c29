"""Promise: a client without the password cannot lock a database out.

A misconfigured app at another address opens 2,000 connections a second, and never sends a password. A neighbor's login takes over a second,
as on a distant or lossy link. It must succeed. In the control, the app opens no connection.
"""
import collections
import resource
import select
import socket
import struct
import threading
import time

from psycopg import pq

from cluster import Cluster, IS_CONTROL, run_case

CONNECTION_RATE, CLIENT_TIMEOUT, ROUND_TRIP_TIME = 2000, 2, 0.3
STARTUP_FIELDS = b"user\0app\0database\0app\0\0"


def open_stalled_connections(address, is_stopped):
    connections, due_time = collections.deque(), time.monotonic()
    while not is_stopped.wait(max(0, due_time - time.monotonic())):
        due_time += 1 / CONNECTION_RATE
        connections.append(socket.create_connection(address, source_address=("127.0.0.2", 0)))
        connections[-1].sendall(struct.pack("!ii", 8 + len(STARTUP_FIELDS), 3 << 16) + STARTUP_FIELDS)
        if len(connections) > CONNECTION_RATE * CLIENT_TIMEOUT:
            connections.popleft().close()


def log_in_slowly(url):
    """Returns the error message, or None."""
    connection = pq.PGconn.connect_start(url.encode())
    while (status := connection.connect_poll()) in (pq.PollingStatus.READING, pq.PollingStatus.WRITING):
        time.sleep(ROUND_TRIP_TIME)
        if status == pq.PollingStatus.READING:
            poller = select.poll()
            poller.register(connection.socket, select.POLLIN)
            poller.poll()
    return None if status == pq.PollingStatus.OK else connection.error_message.decode()


def check():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with Cluster("--query-nodes", "1") as cluster:
        cluster.create_database("app")
        cluster.create_database("neighbor")
        host, port = cluster.info["sql_addrs"][0].split(":")
        is_stopped = threading.Event()
        if IS_CONTROL:
            is_stopped.set()
        app = threading.Thread(target=open_stalled_connections, args=((host, int(port)), is_stopped), daemon=True)
        app.start()
        errors = [error for name in ("neighbor", "app", "neighbor") if (error := log_in_slowly(cluster.get_url(name)))]
        assert IS_CONTROL or app.is_alive(), "open_stalled_connections has failed"
        is_stopped.set()
        app.join()
        if errors:
            return f"{len(errors)} of 3 logins failed: {errors[0]}"


run_case(check)
