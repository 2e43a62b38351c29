"""HTTP requests without credentials on keep-alive connections do not delay a neighbor's point read (docs/guarantees.md, 4).

32 connections repeat `OPTIONS /sql` with 10,000 short header lines. CONTROL=1 sends them in a `POST /sql` with a wrong password.
"""
import contextlib
import socket
import threading
import urllib.parse

from cluster import IS_CONTROL, Cluster, run_case
from neighbor_latency import check_neighbor_latency

HEADER_COUNT = 10_000
PREFLIGHT = b"OPTIONS /sql HTTP/1.1\r\n"
FAILED_LOGIN = b"POST /sql HTTP/1.1\r\nNeon-Connection-String: postgres://shop:wrong@localhost/shop\r\nContent-Length: 0\r\n"
REQUEST = (FAILED_LOGIN if IS_CONTROL else PREFLIGHT) + b"Host: localhost\r\n" + b"a:b\r\n" * HEADER_COUNT + b"\r\n"


def discard_responses(transport):
    with contextlib.suppress(OSError):
        while transport.recv(1 << 16):
            pass


def send_requests(address):
    transport = socket.create_connection((address.hostname, address.port))
    threading.Thread(target=discard_responses, args=[transport], daemon=True).start()
    with contextlib.suppress(OSError):
        while True:
            transport.sendall(REQUEST)


def check():
    with Cluster("--query-nodes", "1") as cluster:
        return check_neighbor_latency(cluster, send_requests, lambda: [urllib.parse.urlsplit(cluster.info["admin_urls"][0])], max_median_latency=0.1)


run_case(check)
