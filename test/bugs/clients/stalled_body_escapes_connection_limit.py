"""Unauthenticated HTTP requests whose body never arrives are bounded in number and time (docs/sql.md, Connection admission).

Each connection sends the header of `POST /v1/x` with a Content-Length, and no body. The control sends the same requests to /sql.
"""
import contextlib
import resource
import socket
import time

from cluster import IS_CONTROL, Cluster, run_case
from node_memory import MemoryMonitor

MEMORY_MIB, CONNECTION_COUNT, HEADER_SIZE = 512, 9000, 60_000
# The documented limits for unauthenticated and for idle connections are 1,024 each at this MEMORY_MIB.
MAX_OPEN_COUNT = 2 * 1024
AUTHENTICATION_TIMEOUT_SECONDS = 30


def is_open(connection):
    connection.setblocking(False)
    try:
        while connection.recv(4096):
            pass
    except BlockingIOError:
        return True
    except OSError:
        pass
    return False


def check():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with Cluster("--query-nodes", "1", "--node-memory", f"{MEMORY_MIB}MiB") as cluster:
        monitor, port = MemoryMonitor(cluster), int(cluster.info["admin_urls"][0].rsplit(":", 1)[1])
        path = "/sql" if IS_CONTROL else "/v1/x"
        request = f"POST {path} HTTP/1.1\r\nHost: localhost\r\nUser-Agent: {'x' * HEADER_SIZE}\r\nContent-Length: 10\r\n\r\n".encode()
        connections = []
        for _ in range(CONNECTION_COUNT):
            with contextlib.suppress(OSError):
                connections.append(socket.create_connection(("127.0.0.1", port), timeout=10))
                connections[-1].sendall(request)
        time.sleep(AUTHENTICATION_TIMEOUT_SECONDS + 5)
        open_count, peak_mib = sum(map(is_open, connections)), monitor.get_peak_mib("query")
        summary = (f"{open_count} of {CONNECTION_COUNT} unauthenticated connections are open after {AUTHENTICATION_TIMEOUT_SECONDS + 5} s, "
                   f"and the query node reached {peak_mib} MiB with --memory {MEMORY_MIB}MiB")
        print(summary)
        if open_count > MAX_OPEN_COUNT or peak_mib > MEMORY_MIB:
            return summary


run_case(check)
