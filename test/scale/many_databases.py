#!/usr/bin/python3
"""Grows one storage node's databases by cloning those of `workload fleet`, and prints the costs at each count as a JSON line.

See test/bugs/cluster.py for the environment.
"""
import argparse
import concurrent.futures
import http.client
import json
import multiprocessing
import os
import pathlib
import signal
import subprocess
import sys
import time
import urllib.parse
import urllib.request
from collections.abc import Callable

from metrics import read_metrics

sys.path.append(str(pathlib.Path(__file__).parent.parent / "bugs"))
from cluster import BALTRADB, BASE_PORT, Cluster, wait_until  # noqa: E402

FLEET_COUNT, TEMPLATE_COUNT = 4000, 50
PROCESS_COUNT, THREAD_COUNT = 2, 48
FLEET_COMMAND = f"workload fleet --databases {FLEET_COUNT} --active-percent 0 --rate 0 --migration-rate 0 --churn-rate 0 --settle-timeout 0s"
NODE_FLAGS = "--storage-nodes", "1", "--query-nodes", "1", "--node-cpus", "4", "--node-memory", "4GiB"


def create_clones(admin_url: str, token: str, indexes: range) -> None:
    def create_in_sequence(first_offset: int) -> None:
        connection = http.client.HTTPConnection(urllib.parse.urlparse(admin_url).netloc)
        for index in indexes[first_offset::THREAD_COUNT]:
            body = json.dumps({"name": f"clone_{index}", "source": {"database": f"fleet_{index % TEMPLATE_COUNT}"}}).encode()
            connection.request("POST", "/v1/databases", body, {"Authorization": f"Bearer {token}", "Content-Type": "application/json"})
            response = connection.getresponse()
            text = response.read()
            assert response.status == 201, (index, response.status, text)

    with concurrent.futures.ThreadPoolExecutor(THREAD_COUNT) as pool:
        list(pool.map(create_in_sequence, range(THREAD_COUNT)))


def run_command(cluster: Cluster, arguments: str) -> str:
    return subprocess.run([BALTRADB, *arguments.split(), "--data-dir", cluster.directory], check=True, text=True, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL).stdout


def measure_seconds(action: Callable[[], object]) -> float:
    start_time = time.monotonic()
    action()
    return round(time.monotonic() - start_time, 4)


def get_admin(cluster: Cluster, path: str) -> dict:
    status, body = cluster.call_admin("GET", path)
    assert status == 200, (path, status, body)
    return body


def list_pages(cluster: Cluster, page_count: int) -> None:
    after = ""
    for _ in range(page_count):
        after = get_admin(cluster, f"/v1/databases?limit=1000&after={after}")["next"]


def wait_for_idleness(metrics_url: str) -> dict[str, float]:
    """Returns the time and the CPU time until the node has used under 5% of a core for 10 s, and that share."""
    samples = [read_metrics(metrics_url)["process_cpu_seconds_total"]]
    while len(samples) == 1 or samples[-1] - samples[-2] > 0.5:
        time.sleep(10)
        samples.append(read_metrics(metrics_url)["process_cpu_seconds_total"])
    return {"busy_seconds": 10 * (len(samples) - 2), "busy_cpu_seconds": round(samples[-2] - samples[0], 1), "idle_cpu_percent": round((samples[-1] - samples[-2]) * 10, 1)}


def measure_restart(cluster: Cluster, database_count: int) -> dict:
    """Evicts the node's files from the page cache while it is down."""
    node = cluster.get_nodes("storage")[0]
    cluster.kill_node(node)
    for path in pathlib.Path(node["data_dir"]).rglob("*.sst"):
        with open(path) as table_file:
            os.posix_fadvise(table_file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    cluster.restart_node(node)
    start_time = time.monotonic()
    wait_until(lambda: (status := cluster.call_admin("GET", "/v1/status")[1]).get("database_count") == database_count and not status["unavailable_range_count"], 120, "the restart")
    result = {"restart_seconds": round(time.monotonic() - start_time, 1)}
    report = json.loads(run_command(cluster, f"{FLEET_COMMAND} --step run --first-query-rate 200 --warmup 0s --duration 15s --json"))
    first_query = next(row for row in report["phases"][-1]["rows"] if row["name"] == "first query")
    return result | {"first_query": {name: first_query[name] for name in ("p50_ms", "p99_ms", "error_count")}, "after_restart": wait_for_idleness(node["metrics_url"])}


def measure_live_heap(cluster: Cluster, metrics_url: str) -> float:
    request = urllib.request.Request(metrics_url.removesuffix("metrics") + "debug/pprof/heap?gc=1", headers={"Authorization": "Bearer " + cluster.info["admin_token"]})
    with urllib.request.urlopen(request, timeout=60) as response:
        response.read()
    return read_metrics(metrics_url)["go_memstats_heap_alloc_bytes"]


def measure_growth(cluster: Cluster, backup_url: str, former_count: int, database_count: int) -> dict:
    metrics_urls, clone_count = [node["metrics_url"] for node in cluster.get_nodes()], database_count - former_count
    cpu_seconds = [read_metrics(url)["process_cpu_seconds_total"] for url in metrics_urls]
    with multiprocessing.Pool(PROCESS_COUNT) as pool:
        parts = [(cluster.info["admin_urls"][0], cluster.info["admin_token"], range(former_count + index, database_count, PROCESS_COUNT)) for index in range(PROCESS_COUNT)]
        seconds = measure_seconds(lambda: pool.starmap(create_clones, parts))
    result = {"database_count": database_count, "creations_per_second": round(clone_count / seconds),
              "creation_cpu_us": [round((read_metrics(url)["process_cpu_seconds_total"] - before) / clone_count * 1e6) for url, before in zip(metrics_urls, cpu_seconds)],
              "after_creation": wait_for_idleness(metrics_urls[0]), "heap_mb": round(measure_live_heap(cluster, metrics_urls[0]) / 1e6),
              "engine_bytes_per_database": round(read_metrics(metrics_urls[0])["baltradb_storage_engine_disk_bytes"] / database_count),
              "range_count": get_admin(cluster, "/v1/status")["range_count"], "status_seconds": measure_seconds(lambda: get_admin(cluster, "/v1/status")),
              "list_50000_seconds": measure_seconds(lambda: list_pages(cluster, 50)),
              "show_1000_seconds": measure_seconds(lambda: [get_admin(cluster, f"/v1/databases/fleet_{index}") for index in range(1000)])}
    result |= measure_restart(cluster, database_count)
    with Cluster(*NODE_FLAGS, base_port=BASE_PORT + 100) as target:
        result["restore_one_seconds"] = measure_seconds(lambda: run_command(target, f"backup restore --backup-url {backup_url} --database fleet_0"))
        assert get_admin(target, "/v1/databases/fleet_0")["id"] == get_admin(cluster, "/v1/databases/fleet_0")["id"]
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("backup_directory", help="an empty directory")
    parser.add_argument("database_counts", type=int, nargs="+", help="ascending, from 60,000")
    options = parser.parse_args()
    with Cluster(*NODE_FLAGS, "--backup-url", options.backup_directory) as cluster:
        run_command(cluster, f"{FLEET_COMMAND} --step setup")
        for former_count, database_count in zip([get_admin(cluster, "/v1/status")["database_count"], *options.database_counts], options.database_counts):
            print(json.dumps(measure_growth(cluster, options.backup_directory, former_count, database_count)), flush=True)


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    main()
