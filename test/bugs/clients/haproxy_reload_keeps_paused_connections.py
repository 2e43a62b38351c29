"""After a reload of HAProxy, the connections from before it are closed when their query node hangs, and only those.

Promise: docs/operations.md, Load balancer: after 12 s of failed checks, haproxy.lua closes the node's connections.
The former process must still exit with its last connection. The control omits the reload.
"""
import concurrent.futures
import pathlib
import signal
import subprocess
import time

import psycopg

from balancer import Balancer
from cluster import IS_CONTROL, Cluster, run_case

CONNECTION_COUNT, TIMEOUT_SECONDS = 30, 60


def reload_haproxy(balancer):
    """Starts a process with the same configuration, which takes over the ports from the running one. Returns the former process."""
    former = balancer.process
    variables = pathlib.Path(f"/proc/{former.pid}/environ").read_text().split("\0")
    balancer.process = subprocess.Popen([*former.args, "-sf", str(former.pid)], env=dict(item.split("=", 1) for item in variables if item))
    return former


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        with Balancer(cluster) as balancer:
            time.sleep(3)
            connections = [psycopg.connect(balancer.get_url("shop"), autocommit=True) for _ in range(CONNECTION_COUNT)]
            former = None if IS_CONTROL else reload_haproxy(balancer)
            time.sleep(3)
            node = cluster.get_nodes("query")[0]
            cluster.signal_node(node, signal.SIGSTOP)
            with concurrent.futures.ThreadPoolExecutor(CONNECTION_COUNT) as pool:
                done, pending = concurrent.futures.wait([pool.submit(connection.execute, "SELECT 1") for connection in connections], TIMEOUT_SECONDS)
                try:
                    psycopg.connect(balancer.get_url("shop"), connect_timeout=5).execute("SELECT 1")
                finally:
                    cluster.kill_node(node)
            if pending:
                return f"{len(pending)} of {CONNECTION_COUNT} statements got no answer in {TIMEOUT_SECONDS} s, while a new connection worked"
            usable_count = sum(1 for connection in connections if not connection.broken and connection.execute("SELECT 1").fetchone())
            for connection in connections:
                connection.close()
            if former:
                former.wait(TIMEOUT_SECONDS)
            if usable_count == 0 or usable_count != sum(1 for future in done if not future.exception()):
                return f"only {usable_count} connections to the other nodes remain"


run_case(check)
