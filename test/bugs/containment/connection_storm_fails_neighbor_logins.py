"""Promise: a database under its budget gets no error, whatever its neighbors do.

One app opens 2,500 TLS connections per second, one for each query, to a query node with one processor. Its neighbors share its address, port and
server name, so their new connections wait in the same queue, and exceed a timeout of 2 s. CONTROL=1 opens 20 connections per second.
"""
import json
import os
import socket
import subprocess

from certificate import create_certificate
from cluster import Cluster, IS_CONTROL, run_case, wait_until

STORM_RATE = 20 if IS_CONTROL else 2500


def is_listening(port):
    with socket.socket() as client:
        return client.connect_ex(("127.0.0.1", port)) == 0


def check():
    with Cluster("--query-nodes", "1", "--storage-nodes", "1", "--node-cpus", "1") as cluster:
        node, certificate_path = cluster.get_nodes("query")[0], os.path.join(cluster.directory, "tls.pem")
        cluster.kill_node(node)
        cluster.restart_node(node, [*node["command"], "--tls-cert-file", certificate_path, "--tls-key-file", create_certificate(certificate_path)])
        admin_url = cluster.info["admin_urls"][0].replace("http:", "https:")
        wait_until(lambda: is_listening(int(admin_url.rsplit(":", 1)[1])), description="the query node's restart")
        report = json.loads(subprocess.check_output([
            cluster.binary, "workload", "overload", "--json", "--scenario=connection-per-query", f"--storm-rate={STORM_RATE}",
            "--databases=20", "--idle=50", "--rate=2000", "--quiet=2s", "--event=5s", "--timeout=2s", f"--admin-url={admin_url}",
            f"--admin-token={cluster.info['admin_token']}", f"--sql-addr={cluster.info['sql_addrs'][0]}", f"--tls-ca-file={certificate_path}"]))
        rows = {(phase["name"], row["name"]): row for phase in report["phases"] for row in phase["rows"]}
        first_queries = rows["event", "first query"]
        assert first_queries["count"] > 0
        if first_queries["error_count"]:
            return f"expected no error in the neighbors' {first_queries['count']} first queries, got {first_queries['errors']}"


run_case(check)
