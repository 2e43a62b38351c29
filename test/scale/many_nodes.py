#!/usr/bin/python3
"""Runs many storage processes with TLS and a backup on loopback, and prints each node's background work while the cluster forms, serves and idles.

Needs bin/baltradb and `go build -o bin/ ./test/scale/objectstore`. It uses 20 + 2 * node_count ports from --base-port.
"""
import argparse
import collections
import concurrent.futures
import json
import os
import pathlib
import re
import signal
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager

from metrics import read_metrics

QUERY_NODE_COUNT, JOIN_NODE_COUNT, NODES_PER_DOMAIN = 2, 3, 3
COUNTERS = {"CPU ms": ("process_cpu_seconds_total", 1000), "write calls": ("baltradb_process_write_calls_total", 1), "messages": ("baltradb_node_messages_sent_total", 1)}
GAUGES = {"descriptors": ("process_open_fds", 1), "resident MB": ("process_resident_memory_bytes", 1e-6), "replicas": ("baltradb_storage_replicas", 1),
          "backup lag s": ("baltradb_storage_backup_lag_seconds", 1), "backup failures": ("baltradb_storage_backup_failures_total", 1)}


class LoopbackCluster:
    def __init__(self, options: argparse.Namespace, directory: pathlib.Path) -> None:
        self.options, self.directory = options, directory
        self.processes: list[subprocess.Popen] = []
        self.metrics_urls: list[str] = []
        self.store_url = f"http://{self.format_address(0)}"
        (directory / "secret").write_bytes(os.urandom(32).hex().encode())
        self.environment = os.environ | {
            "AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test", "AWS_EC2_METADATA_DISABLED": "true",
            "BALTRADB_BACKUP_URL": f"s3://backup?region=test&use_path_style=true&endpoint={self.store_url}", "BALTRADB_CLUSTER_SECRET_FILE": str(directory / "secret"),
            "BALTRADB_JOIN": ",".join(self.format_address(20 + 2 * index) for index in range(JOIN_NODE_COUNT)),
        }

    def format_address(self, port_offset: int) -> str:
        return f"127.0.0.1:{self.options.base_port + port_offset}"

    def start_process(self, name: str, *command: str) -> None:
        with open(self.directory / f"{name}.log", "w") as log:
            self.processes.append(subprocess.Popen(command, stdout=log, stderr=log, env=self.environment))

    def run_command(self, arguments: str) -> str:
        return subprocess.run([self.options.binary, *arguments.split()], env=self.environment, check=True, text=True, stdout=subprocess.PIPE).stdout

    def start_nodes(self) -> None:
        binary = self.options.binary
        self.start_process("store", self.options.object_store, "--listen", self.format_address(0))
        for index in range(self.options.node_count):
            domain = f"join-{index}" if index < JOIN_NODE_COUNT else f"machine-{index // NODES_PER_DOMAIN}"
            self.start_process(f"storage-{index}", binary, "storage", "--data-dir", str(self.directory / f"storage-{index}"), "--failure-domain", domain, "--cpus", "1", "--memory", "512MiB",
                               "--listen", self.format_address(20 + 2 * index), "--metrics-listen", self.format_address(21 + 2 * index))
            self.metrics_urls.append(f"http://{self.format_address(21 + 2 * index)}/metrics")
            if index + 1 == JOIN_NODE_COUNT:
                self.environment["BALTRADB_ADMIN_TOKEN"] = json.loads(self.run_command("init --json"))["admin_token"]
            time.sleep(1 / self.options.start_rate)
        for index in range(QUERY_NODE_COUNT):
            self.start_process(f"query-{index}", binary, "query", "--memory", "2GiB", "--sql-listen", self.format_address(2 + 2 * index), "--http-listen", self.format_address(3 + 2 * index))
        self.environment["BALTRADB_SQL_ADDR"] = ",".join(self.format_address(2 + 2 * index) for index in range(QUERY_NODE_COUNT))
        self.environment["BALTRADB_ADMIN_URL"] = ",".join(f"http://{self.format_address(3 + 2 * index)}" for index in range(QUERY_NODE_COUNT))

    def sample_nodes(self) -> list[dict[str, float]]:
        with concurrent.futures.ThreadPoolExecutor(8) as pool:
            return list(pool.map(read_metrics, self.metrics_urls))

    def read_store_counts(self) -> dict[str, dict[str, int]]:
        with urllib.request.urlopen(f"{self.store_url}/counts", timeout=30) as response:
            return json.load(response)

    def wait_for_placement(self) -> None:
        """Returns once every node has a replica, and none has made a placement action for 10 s."""
        last_action_count = None
        while True:
            time.sleep(10)
            samples = self.sample_nodes()
            action_count = sum(sample["baltradb_storage_placement_actions_total"] for sample in samples)
            if action_count == last_action_count and all(sample["baltradb_storage_replicas"] for sample in samples):
                return
            last_action_count = action_count

    @contextmanager
    def measure_phase(self, name: str, is_total: bool = False) -> Iterator[None]:
        """Prints rates per node and second or, with is_total, the counts per node since the start of the cluster."""
        node_count, start_time = self.options.node_count, time.monotonic()
        nodes_before, store_before = ([{}] * node_count, {}) if is_total else (self.sample_nodes(), self.read_store_counts())
        yield
        nodes, store, seconds = self.sample_nodes(), self.read_store_counts(), time.monotonic() - start_time
        divisor = 1 if is_total else seconds
        print(f"== {node_count} nodes, {name}: {seconds:.0f} s; per node{'' if is_total else ' and second'}")
        columns = {label: [(after[metric] - before.get(metric, 0)) * factor / divisor for before, after in zip(nodes_before, nodes)] for label, (metric, factor) in COUNTERS.items()}
        columns |= {label: [sample[metric] * factor for sample in nodes] for label, (metric, factor) in GAUGES.items()}
        for label, values in columns.items():
            print(f"{label:24} median {statistics.median(values):10.1f}  maximum {max(values):10.1f} (storage-{values.index(max(values))})")
        rates = {label: [(count[field] - store_before.get(label, {}).get(field, 0)) / node_count / divisor for field in ("requests", "bytes")] for label, count in store.items()}
        rates["store in total"] = [sum(column) for column in zip(*rates.values())]
        for label, (requests, size) in sorted(rates.items()):
            if requests > 0:
                print(f"{label:24} requests {requests:8.2f}  bytes {size:12.0f}", flush=True)

    def print_warnings(self) -> None:
        """Prints the count and the last line of each message with level WARN or ERROR."""
        lines_by_message = collections.defaultdict(list)
        for path in self.directory.glob("*.log"):
            for match in re.finditer(r'level=(?:WARN|ERROR) msg=("[^"]*"|\S+).*', path.read_text()):
                lines_by_message[match[1]].append(match[0])
        for lines in lines_by_message.values():
            print(f"{len(lines)} times: {lines[-1]}")

    def kill_processes(self) -> None:
        for process in self.processes:
            process.kill()
        for process in self.processes:
            process.wait()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("node_count", type=int)
    parser.add_argument("--binary", default="bin/baltradb")
    parser.add_argument("--object-store", default="bin/objectstore")
    parser.add_argument("--base-port", type=int, default=7000)
    parser.add_argument("--start-rate", type=float, default=4, help="storage nodes started per second; simultaneous starts need a core for every 25")
    parser.add_argument("--databases-per-node", type=int, default=10)
    parser.add_argument("--rate-per-node", type=float, default=2, help="app-mix operations per second")
    parser.add_argument("--seconds", type=int, default=30, help="length of the load phase and of the idle phase")
    options = parser.parse_args()
    fleet_command = f"workload fleet --databases {options.node_count * options.databases_per_node} --active-percent 50 --settle-timeout 0s"
    with tempfile.TemporaryDirectory(prefix="baltradb-scale-") as directory:
        cluster = LoopbackCluster(options, pathlib.Path(directory))
        try:
            with cluster.measure_phase("forming", is_total=True):
                cluster.start_nodes()
                cluster.wait_for_placement()
            with cluster.measure_phase("creation"):
                cluster.run_command(f"{fleet_command} --step setup")
            with cluster.measure_phase("load"):
                print(cluster.run_command(f"{fleet_command} --step run --rate {options.node_count * options.rate_per_node} --first-query-rate 5 --duration {options.seconds}s"))
            # Connections that only the load needed close after 10 s.
            time.sleep(20)
            with cluster.measure_phase("idle"):
                time.sleep(options.seconds)
            print(cluster.run_command("backup verify"))
        finally:
            cluster.kill_processes()
            cluster.print_warnings()


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    main()
