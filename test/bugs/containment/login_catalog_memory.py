"""Promise: a query node stays within --memory.

Clients send a startup message for a database with a schema of 7 MB (the limit is 8 MiB), and stall before they send a
password. The query node holds one copy of the schema for each of them, outside all memory accounts.
The control names a database with an empty schema. Any login may be delayed or refused.
"""
import contextlib
import os
import socket
import struct
import time

from cluster import Cluster, IS_CONTROL, run_case
from node_memory import MemoryMonitor, describe_excess

MEMORY_MIB = 1024
CONNECTION_COUNT = 250


def start_login(address, name):
    """Returns a socket on which the server has answered the startup message, or has not for 0.2 s."""
    host, port = address.rsplit(":", 1)
    client = socket.create_connection((host, int(port)))
    client.settimeout(0.2)
    body = struct.pack("!i", 3 << 16) + f"user\0{name}\0database\0{name}\0\0".encode()
    with contextlib.suppress(OSError):
        client.sendall(struct.pack("!i", 4 + len(body)) + body)
        client.recv(1024)
    return client


def check():
    with Cluster("--node-memory", f"{MEMORY_MIB}MiB") as cluster:
        monitor = MemoryMonitor(cluster)
        cluster.create_database("shop")
        cluster.create_database("empty")
        with cluster.connect("shop", 0) as owner:
            for index in range(70):
                owner.execute(f"CREATE FUNCTION get_text_{index}() RETURNS text LANGUAGE sql AS $$ SELECT '{os.urandom(50_000).hex()}' $$")
        clients = [start_login(cluster.info["sql_addrs"][1], "empty" if IS_CONTROL else "shop") for _ in range(CONNECTION_COUNT)]
        deadline = time.monotonic() + 20
        while time.monotonic() < deadline and monitor.get_peak_mib("query") < 1.5 * MEMORY_MIB:
            time.sleep(0.1)
        print(f"{len(clients)} connections without a password")
        return describe_excess(cluster, monitor, MEMORY_MIB)


run_case(check)
