"""After one successful query, a keep-alive connection's requests without credentials do not delay a neighbor's point read (docs/guarantees.md, 4).

CONTROL=1 omits the first query.
"""
import contextlib
import socket
import threading
import urllib.parse

from cluster import IS_CONTROL, Cluster, run_case
from neighbor_latency import check_neighbor_latency


def encode_request(headers):
    body = '{"query": "SELECT 1"}'
    return f"POST /sql HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(body)}\r\n{headers}\r\n{body}".encode()


def discard_responses(transport):
    with contextlib.suppress(OSError):
        while transport.recv(1 << 16):
            pass


def send_requests(address, database_url):
    transport = socket.create_connection((address.hostname, address.port))
    if not IS_CONTROL:
        transport.sendall(encode_request(f"Neon-Connection-String: {database_url}\r\n"))
        transport.recv(1 << 16)
    threading.Thread(target=discard_responses, args=[transport], daemon=True).start()
    requests = encode_request("a:b\r\n" * 300) * 50
    with contextlib.suppress(OSError):
        while True:
            transport.sendall(requests)


def check():
    with Cluster("--query-nodes", "1") as cluster:
        cluster.create_database("shop", budget={"ru_per_second": 100, "burst_ru": 1000})
        arguments = [urllib.parse.urlsplit(cluster.info["admin_urls"][0]), cluster.get_url("shop")]
        return check_neighbor_latency(cluster, send_requests, lambda: arguments, max_median_latency=0.05)


run_case(check)
