"""Promise: a storage node stays within --memory.

Clients start logins to one database with a schema of 7 MB that the query node has not cached. The query node is then paused,
while the storage node answers every login with its own copy of the schema. The control names a database with an empty schema.
Any login may be delayed or refused.
"""
import os
import signal
import socket
import struct
import time

from cluster import Cluster, IS_CONTROL, run_case
from node_memory import MemoryMonitor, get_resident_mib

MEMORY_MIB, LOGIN_COUNT, PAUSE_SECONDS = 1024, 950, 20


def check():
    with Cluster("--node-memory", f"{MEMORY_MIB}MiB", "--node-cpus", "4") as cluster:
        monitor, name = MemoryMonitor(cluster), "empty" if IS_CONTROL else "shop"
        cluster.create_database("empty", budget={})
        cluster.create_database("shop", budget={})
        with cluster.connect("shop", 0) as owner:
            for index in range(70):
                owner.execute(f"CREATE FUNCTION get_text_{index}() RETURNS text LANGUAGE sql AS $$ SELECT '{os.urandom(50_000).hex()}' $$")
        cluster.connect("empty", 1).close()
        host, port = cluster.info["sql_addrs"][1].rsplit(":", 1)
        body = struct.pack("!i", 3 << 16) + f"user\0{name}\0database\0{name}\0\0".encode()
        clients = [socket.create_connection((host, int(port))) for _ in range(LOGIN_COUNT)]
        time.sleep(3)
        for client in clients:
            client.sendall(struct.pack("!i", 4 + len(body)) + body)
        time.sleep(0.6)
        cluster.signal_node(cluster.get_nodes("query")[1], signal.SIGSTOP)
        start = time.monotonic()
        while time.monotonic() < start + PAUSE_SECONDS and monitor.get_peak_mib("storage") < 1.25 * MEMORY_MIB:
            time.sleep(0.1)
        print(f"peak resident MiB of each node after a pause of {time.monotonic() - start:.1f} s: {monitor.peak_mib}")
        if monitor.get_peak_mib("storage") > MEMORY_MIB:
            return f"a storage node reached {monitor.get_peak_mib('storage')} MiB with --memory {MEMORY_MIB}MiB"
        if not all(get_resident_mib(node["pid"]) for node in cluster.get_nodes("storage")):
            return "a storage node exited"


run_case(check)
