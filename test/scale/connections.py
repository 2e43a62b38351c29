#!/usr/bin/python3
"""Measures one query node's memory per idle TLS connection, and its logins and first queries beside those connections.

Each process needs a descriptor limit above --connections. See test/bugs/cluster.py for the environment.
"""
import argparse
import concurrent.futures
import os
import pathlib
import ssl
import subprocess
import sys
import tempfile
import time
import urllib.request

import psycopg
from metrics import read_metrics

sys.path.append(str(pathlib.Path(__file__).parent.parent / "bugs"))
from certificate import create_certificate  # noqa: E402
from cluster import BALTRADB, Cluster, wait_until  # noqa: E402

# The default uses select(), which takes no descriptor above 1,023.
psycopg.waiting.wait = psycopg.waiting.wait_epoll

POOL_SIZE = 10
MEMORY_METRICS = {"heap": "go_memstats_heap_alloc_bytes", "stacks": "go_memstats_stack_inuse_bytes", "resident": "process_resident_memory_bytes"}


def measure_live_memory(admin_url: str, token: str) -> dict[str, float]:
    """Two collections also empty the pools of buffers."""
    for _ in range(2):
        with urllib.request.urlopen(urllib.request.Request(f"{admin_url}/debug/pprof/heap?gc=1", headers={"Authorization": f"Bearer {token}"}), timeout=60) as response:
            response.read()
    return read_metrics(f"{admin_url}/metrics")


def open_connections(cluster: Cluster, names: list[str]) -> list[psycopg.Connection]:
    """Each connection has run a prepared statement."""
    def open_connection(name: str) -> psycopg.Connection:
        connection = cluster.connect(name, sslmode="require", prepare_threshold=0)
        assert connection.execute("SELECT title FROM posts WHERE id = %s", (1,)).fetchone() == (name,)
        return connection

    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        return list(pool.map(open_connection, names))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--connections", type=int, default=25_000)
    parser.add_argument("--idle-databases", type=int, default=20_000)
    parser.add_argument("--login-rates", type=int, nargs="+", default=[50, 500], help="each login is followed by the first query of an idle database")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, Cluster("--storage-nodes", "1", "--query-nodes", "1", "--node-memory", "12GiB", "--node-cpus", "4") as cluster:
        names = [f"pooled_{index}" for index in range(options.connections // POOL_SIZE)]
        for name in names:
            cluster.create_database(name)
            with cluster.connect(name) as connection:
                connection.execute(f"CREATE TABLE posts (id int PRIMARY KEY, title text); INSERT INTO posts VALUES (1, '{name}')")
        fleet_command = f"{BALTRADB} workload fleet --databases {options.idle_databases} --active-percent 0 --rate 0 --migration-rate 0 --churn-rate 0 --settle-timeout 0s"
        subprocess.run(f"{fleet_command} --step setup --data-dir {cluster.directory}".split(), check=True, stderr=subprocess.DEVNULL)

        certificate_path, node = f"{directory}/certificate.pem", cluster.get_nodes("query")[0]
        cluster.kill_node(node)
        cluster.restart_node(node, [*node["command"], "--tls-key-file", create_certificate(certificate_path), "--tls-cert-file", certificate_path])
        urllib.request.install_opener(urllib.request.build_opener(urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=certificate_path))))
        admin_url, token = cluster.info["admin_urls"][0].replace("http:", "https:"), cluster.info["admin_token"]
        wait_until(lambda: subprocess.run(["curl", "-fs", "--cacert", certificate_path, f"{admin_url}/healthz"], capture_output=True).returncode == 0)

        before = measure_live_memory(admin_url, token)
        connections = open_connections(cluster, names * POOL_SIZE)
        after = measure_live_memory(admin_url, token)
        print(f"{len(connections)} connections, KiB each:", {name: round((after[metric] - before[metric]) / len(connections) / 1024, 1) for name, metric in MEMORY_METRICS.items()})
        time.sleep(10)
        print(f"idle: {(read_metrics(f'{admin_url}/metrics')['process_cpu_seconds_total'] - after['process_cpu_seconds_total']) * 10:.1f}% of a core", flush=True)
        environment = os.environ | {"BALTRADB_ADMIN_URL": admin_url, "BALTRADB_ADMIN_TOKEN": token, "BALTRADB_SQL_ADDR": cluster.info["sql_addrs"][0], "BALTRADB_TLS_CA_FILE": certificate_path}
        for rate in options.login_rates:
            subprocess.run(f"{fleet_command} --step run --first-query-rate {rate} --metrics-url {admin_url}/metrics".split(), env=environment, check=True, stderr=subprocess.DEVNULL)
        assert all(connection.execute("SELECT 1").fetchone() == (1,) for connection in connections)


if __name__ == "__main__":
    main()
