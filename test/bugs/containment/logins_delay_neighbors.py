"""Promise: neighbors keep a bounded p99, and a storage node stays within --memory.

Clients start logins to databases with schemas of 7 MB (the limit is 8 MiB) that the query node has not cached, and
disconnect before they send a password. Neighbors read one row of 100 kB through the same query node.
The baseline, in the same run, sends the same logins to a database with an empty schema. The control does that twice.
"""
import contextlib
import itertools
import os
import socket
import struct
import time

from cluster import Cluster, IS_CONTROL, run_case
from neighbor_load import FORK, describe_gap, measure_latencies
from node_memory import MemoryMonitor

MEMORY_MIB, LOGIN_COUNT, NEIGHBOR_COUNT, DURATION_SECONDS = 1024, int(os.environ.get("LOGIN_COUNT", "1500")), 6, 5
DATABASE_COUNT = int(os.environ.get("DATABASE_COUNT", "8"))


def repeat_logins(address, names, deadline):
    """Keeps up to LOGIN_COUNT logins in progress."""
    host, port = address.rsplit(":", 1)
    bodies = [struct.pack("!i", 3 << 16) + f"user\0{name}\0database\0{name}\0\0".encode() for name in names]
    while time.monotonic() < deadline:
        clients = [socket.create_connection((host, int(port)), timeout=10) for _ in range(LOGIN_COUNT)]
        for client, body in zip(clients, itertools.cycle(bodies)):
            client.sendall(struct.pack("!i", 4 + len(body)) + body)
        for client in clients:
            with client, contextlib.suppress(OSError):
                client.recv(1024)
        time.sleep(0.5)


def measure_beside_logins(cluster, monitor, neighbors, names):
    process = FORK.Process(target=repeat_logins, args=(cluster.info["sql_addrs"][1], names, time.monotonic() + DURATION_SECONDS), daemon=True)
    process.start()
    latencies = measure_latencies(neighbors, "SELECT * FROM item WHERE id = 1", DURATION_SECONDS)
    process.kill()
    process.join()
    print(f"logins to {names}: peak resident MiB of each node {monitor.peak_mib}; neighbors: {latencies}")
    return latencies


def check():
    with Cluster("--node-memory", f"{MEMORY_MIB}MiB") as cluster:
        monitor, neighbors = MemoryMonitor(cluster), []
        cluster.create_database("empty", budget={})
        names = [f"shop{index}" for index in range(DATABASE_COUNT)]
        for name in names:
            cluster.create_database(name, budget={})
            with cluster.connect(name, 0) as owner:
                owner.execute(";".join(f"CREATE FUNCTION get_text_{index}() RETURNS text LANGUAGE sql AS $$ SELECT '{os.urandom(50_000).hex()}' $$" for index in range(70)))
        for index in range(NEIGHBOR_COUNT):
            cluster.create_database(f"neighbor{index}", budget={})
            neighbors.append(cluster.connect(f"neighbor{index}", 1))
            neighbors[-1].execute("CREATE TABLE item (id int PRIMARY KEY, body text); INSERT INTO item VALUES (1, repeat('x', 100000))")
        baseline = measure_beside_logins(cluster, monitor, neighbors, ["empty"])
        violations = [describe_gap(baseline, measure_beside_logins(cluster, monitor, neighbors, ["empty"] if IS_CONTROL else names))]
        if monitor.get_peak_mib("storage") > MEMORY_MIB:
            violations.append(f"a storage node reached {monitor.get_peak_mib('storage')} MiB with --memory {MEMORY_MIB}MiB")
        return "; ".join(filter(None, violations))


run_case(check)
