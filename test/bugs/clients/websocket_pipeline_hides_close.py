"""Promise: a statement is canceled when its client disconnects.

An UPDATE waits for a row lock. Its WebSocket client pipelines 12 short queries, one in each frame, sends a Close frame and
waits for the server to close TCP, as RFC 6455 specifies. The control sends the same queries in one frame.
"""
import socket
import struct
import time
import urllib.parse

from cluster import Cluster, IS_CONTROL, PASSWORD, run_case, wait_until
from wire import encode_message, encode_query, encode_string

BINARY_OPCODE, CLOSE_OPCODE = 2, 8


def encode_frame(opcode, payload):
    """The masking key is zero, which leaves the payload unchanged."""
    length = bytes([0x80 | len(payload)]) if len(payload) < 126 else b"\xfe" + struct.pack("!H", len(payload))
    return bytes([0x80 | opcode]) + length + bytes(4) + payload


def read_until(transport, suffix):
    received = b""
    while not received.endswith(suffix):
        if not (data := transport.recv(1 << 16)):
            raise ConnectionError(f"the server closed the connection after {received}")
        received += data


def open_session(cluster):
    address = urllib.parse.urlsplit(cluster.info["admin_urls"][0])
    transport = socket.create_connection((address.hostname, address.port), 10)
    transport.sendall(f"GET /v2 HTTP/1.1\r\nHost: {address.netloc}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
                      f"Sec-WebSocket-Key: {'A' * 22}==\r\nSec-WebSocket-Version: 13\r\n\r\n".encode())
    read_until(transport, b"\r\n\r\n")
    startup = encode_message(b"", struct.pack("!hh", 3, 0) + b"user\0shop\0\0")
    transport.sendall(encode_frame(BINARY_OPCODE, startup + encode_message(b"p", encode_string(PASSWORD))))
    read_until(transport, b"Z\0\0\0\5I")
    return transport


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        holder, observer = cluster.connect("shop", 1), cluster.connect("shop", 1)
        holder.execute("CREATE TABLE item (id int PRIMARY KEY, quantity int); INSERT INTO item VALUES (1, 0)")
        transport = open_session(cluster)
        holder.execute("BEGIN")
        holder.execute("SELECT * FROM item FOR UPDATE")
        transport.sendall(encode_frame(BINARY_OPCODE, encode_query("UPDATE item SET quantity = 1 WHERE id = 1")))
        wait_until(lambda: observer.execute("SELECT 1 FROM pg_stat_activity WHERE query LIKE 'UPDATE%'").fetchone(), 10, "start of UPDATE")
        queries = [encode_query("SELECT 1")] * 12
        for payload in [b"".join(queries)] if IS_CONTROL else queries:
            transport.sendall(encode_frame(BINARY_OPCODE, payload))
        transport.sendall(encode_frame(CLOSE_OPCODE, struct.pack("!H", 1000)))
        time.sleep(5)
        holder.execute("ROLLBACK")
        time.sleep(1)
        quantity = observer.execute("SELECT quantity FROM item").fetchone()[0]
        if quantity != 0:
            return "expected the UPDATE to be canceled, but it committed 5 s after the Close frame"


run_case(check)
