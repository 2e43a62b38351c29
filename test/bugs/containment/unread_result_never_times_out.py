"""Promise: a client that does not read its results is disconnected after the idle-in-transaction timeout.

A client sends one autocommit statement with a result of 20 or 40 MB and reads nothing. The timeout is 1 s. After 6 s, its session
must be gone. The control sends the same statement in a transaction block.
"""
import os
import socket
import struct
import time
import urllib.request

from cluster import Cluster, IS_CONTROL, run_case

STATEMENTS = {
    "returning": "UPDATE item SET version = version + 1 RETURNING repeat('x', 500000)",
    "single_row": "SELECT repeat('x', 40000000)",
    "streamed": "SELECT repeat('x', 1000000) FROM item",
}


def get_query_memory_mib(cluster):
    with urllib.request.urlopen(cluster.info["admin_urls"][0] + "/metrics") as response:
        return next(int(float(line.split()[1])) >> 20 for line in response.read().decode().splitlines() if line.startswith("baltradb_sql_memory_bytes"))


def send_query(connection, text):
    with socket.socket(fileno=os.dup(connection.pgconn.socket)) as client:
        client.sendall(b"Q" + struct.pack("!i", len(text) + 5) + text.encode() + b"\0")


def check():
    with Cluster("--query-nodes", "1") as cluster:
        clients, violations = {}, []
        for name, text in STATEMENTS.items():
            cluster.create_database(name)
            client = clients[name] = cluster.connect(name)
            client.execute("CREATE TABLE item (id int PRIMARY KEY, version int); INSERT INTO item SELECT id, 0 FROM generate_series(1, 40) id")
            client.execute("SET idle_in_transaction_session_timeout = '1s'")
            send_query(client, "BEGIN; " + text if IS_CONTROL else text)
        time.sleep(6)
        print(f"query memory: {get_query_memory_mib(cluster)} MiB")
        for name, client in clients.items():
            with cluster.connect(name) as observer:
                rows = observer.execute("SELECT state FROM pg_stat_activity WHERE pid <> pg_backend_pid()").fetchall()
                print(f"{name}: other sessions {rows}, sum of versions {observer.execute('SELECT sum(version) FROM item').fetchone()[0]}")
            if rows:
                violations.append(name)
        return f"6 s after a timeout of 1 s, clients that read nothing are still connected: {violations}" if violations else None


run_case(check)
