"""After a reload of HAProxy, the connections from before it are never closed when their query node hangs, so their statements get no answer.

docs/operations.md tells the operator to reload HAProxy after each change of the nodes. The former process keeps every pooled connection.
When a query node then pauses, the statements on those connections get neither a result nor an error. The control omits the reload.

Promise: docs/operations.md, Load balancer: after 12 s of failed checks, haproxy.lua closes the node's connections.

Cause: a stopping HAProxy process runs no health checks, so the task in deploy/haproxy.lua sees each server as UP for ever.
deploy/haproxy.cfg has no hard-stop-after, and its timeouts are 24 h.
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
                _, pending = concurrent.futures.wait([pool.submit(connection.execute, "SELECT 1") for connection in connections], TIMEOUT_SECONDS)
                try:
                    psycopg.connect(balancer.get_url("shop"), connect_timeout=5).execute("SELECT 1")
                finally:
                    cluster.kill_node(node)
            if former:
                former.kill()
                former.wait()
            if pending:
                return f"{len(pending)} of {CONNECTION_COUNT} statements got no answer in {TIMEOUT_SECONDS} s, while a new connection worked"


run_case(check)
