"""Empty WebSocket frames from connections that have not logged in do not delay a neighbor's point read (docs/guarantees.md, 4).

CONTROL=1 logs in, and puts a Flush message into each frame.
"""
import multiprocessing
import socket
import statistics
import struct
import time
import urllib.parse

from cluster import IS_CONTROL, PASSWORD, Cluster, run_case
from wire import FLUSH, encode_message, encode_string

SENDER_COUNT, DURATION, MAX_MEDIAN_LATENCY = 32, 10, 0.03


def encode_frame(payload):
    """Returns a binary frame of under 126 bytes. The masking key is zero, which leaves the payload unchanged."""
    return bytes([0x82, 0x80 | len(payload)]) + bytes(4) + payload


def read_until(transport, suffix):
    received = b""
    while not received.endswith(suffix):
        if not (data := transport.recv(1 << 16)):
            raise ConnectionError(f"the server closed the connection after {received}")
        received += data


def open_websocket(cluster):
    address = urllib.parse.urlsplit(cluster.info["admin_urls"][0])
    transport = socket.create_connection((address.hostname, address.port), 10)
    transport.sendall(f"GET /v2 HTTP/1.1\r\nHost: {address.netloc}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
                      f"Sec-WebSocket-Key: {'A' * 22}==\r\nSec-WebSocket-Version: 13\r\n\r\n".encode())
    read_until(transport, b"\r\n\r\n")
    if IS_CONTROL:
        transport.sendall(encode_frame(encode_message(b"", struct.pack("!hh", 3, 0) + b"user\0shop\0\0") + encode_message(b"p", encode_string(PASSWORD))))
        read_until(transport, b"Z\0\0\0\5I")
    return transport


def send_frames(transport):
    frames = encode_frame(FLUSH if IS_CONTROL else b"") * 20000
    transport.settimeout(None)
    try:
        while True:
            transport.sendall(frames)
    except OSError:
        pass


def measure_median_latency(connection, duration):
    latencies, end_time = [], time.monotonic() + duration
    while (start_time := time.monotonic()) < end_time:
        connection.execute("SELECT * FROM item WHERE id = 1")
        latencies.append(time.monotonic() - start_time)
        time.sleep(0.01)
    return statistics.median(latencies)


def check():
    with Cluster("--query-nodes", "1") as cluster:
        cluster.create_database("shop", budget={"ru_per_second": 100, "burst_ru": 1000})
        cluster.create_database("neighbor")
        neighbor = cluster.connect("neighbor")
        neighbor.execute("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
        senders = [multiprocessing.Process(target=send_frames, args=[open_websocket(cluster)], daemon=True) for _ in range(SENDER_COUNT)]
        idle_latency = measure_median_latency(neighbor, 2)
        for sender in senders:
            sender.start()
        time.sleep(1)
        latency = measure_median_latency(neighbor, DURATION)
        for sender in senders:
            sender.kill()
    print(f"median latency: {idle_latency * 1000:.1f} ms idle, {latency * 1000:.1f} ms beside the frames")
    if latency > max(MAX_MEDIAN_LATENCY, 10 * idle_latency):
        return f"the neighbor's median latency rose from {idle_latency * 1000:.1f} to {latency * 1000:.0f} ms"


run_case(check)
