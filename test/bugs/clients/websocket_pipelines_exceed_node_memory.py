"""A query node stays within --memory while each WebSocket connection has a pipeline behind a waiting statement (docs/guarantees.md).

Three databases open 2,400 connections, of the 2,730 that the node allows. Each sends a statement that waits, and 240 kB of further
queries. The control sends the same bytes over TCP connections.
"""
import resource
import socket
import struct
import time

from cluster import IS_CONTROL, PASSWORD, Cluster, run_case
from node_memory import MemoryMonitor, describe_excess
from wire import WireConnection, encode_message, encode_query

MEMORY_MIB, DATABASE_COUNT, CONNECTIONS_PER_DATABASE = 512, 3, 800
UPGRADE_REQUEST = (b"GET /v2 HTTP/1.1\r\nHost: localhost\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
                   b"Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Version: 13\r\n\r\n")
LONG_QUERY = encode_query("SELECT 1 -- " + "x" * 60_000)
PIPELINE = LONG_QUERY + encode_query("SELECT pg_sleep(20)") + 4 * LONG_QUERY


def encode_frame(payload):
    """Returns a binary frame with a mask of zeros. The payload has fewer than 126 or more than 65,535 bytes."""
    length = bytes([0x80 | len(payload)]) if len(payload) < 126 else b"\xff" + struct.pack("!Q", len(payload))
    return b"\x82" + length + bytes(4) + payload


def read_through(connection, marker):
    received = b""
    while marker not in received:
        if not (data := connection.recv(4096)):
            raise ConnectionError(f"the connection closed after {received!r}")
        received += data


def open_websocket(cluster, name):
    connection = socket.create_connection(("127.0.0.1", int(cluster.info["admin_urls"][0].rsplit(":", 1)[1])), timeout=30)
    connection.sendall(UPGRADE_REQUEST)
    read_through(connection, b"\r\n\r\n")
    startup = b"\0\3\0\0user\0" + name.encode() + b"\0\0"
    connection.sendall(encode_frame(struct.pack("!i", len(startup) + 4) + startup + encode_message(b"p", PASSWORD.encode() + b"\0")))
    read_through(connection, b"Z\0\0\0\5")
    return connection


def check():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with Cluster("--query-nodes", "1", "--node-memory", f"{MEMORY_MIB}MiB") as cluster:
        monitor, senders = MemoryMonitor(cluster), []
        for name in (f"app_{index}" for index in range(DATABASE_COUNT)):
            cluster.create_database(name)
            for _ in range(CONNECTIONS_PER_DATABASE):
                try:
                    senders.append(WireConnection(cluster.get_url(name)).send if IS_CONTROL else open_websocket(cluster, name).sendall)
                except ConnectionError as error:  # A lower limit on connections is a correct fix.
                    print(error)
                    break
        for send_bytes in senders:
            try:
                send_bytes(PIPELINE if IS_CONTROL else encode_frame(PIPELINE))
            except OSError as error:
                print(error)
        time.sleep(8)
        return describe_excess(cluster, monitor, MEMORY_MIB)


run_case(check)
