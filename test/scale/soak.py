#!/usr/bin/python3
"""Runs rounds of the app mix, a viral tenant and one random fault on a local cluster, and prints a JSON line per round.

The first storage node and the query nodes get no fault, so their memory shows any drift. See test/bugs/cluster.py for the environment.
"""
import argparse
import json
import pathlib
import random
import signal
import subprocess
import sys
import time

from metrics import read_metrics

sys.path.append(str(pathlib.Path(__file__).parent.parent / "bugs"))
from cluster import BALTRADB, Cluster  # noqa: E402

FAULT_SECONDS = 10
VIRAL_MODES = ["reads", "writes", "hot-row"]


def start_workload(cluster: Cluster, name: str, output_path: pathlib.Path, flags: str) -> subprocess.Popen:
    with open(output_path.with_suffix(".log"), "w") as log:
        command = [BALTRADB, "workload", name, "--data-dir", cluster.directory, "--output", str(output_path), *flags.split()]
        return subprocess.Popen(command, stdout=log, stderr=log)


def inject_fault(cluster: Cluster, generator: random.Random) -> str:
    node, fault = generator.choice(cluster.get_nodes("storage")[1:]), generator.choice(["kill", "pause"])
    if fault == "kill":
        cluster.kill_node(node)
        time.sleep(FAULT_SECONDS)
        cluster.restart_node(node)
    else:
        cluster.signal_node(node, signal.SIGSTOP)
        time.sleep(FAULT_SECONDS)
        cluster.signal_node(node, signal.SIGCONT)
    return f"{fault} {node['name']}"


def summarize_report(process: subprocess.Popen, output_path: pathlib.Path) -> dict:
    """Sums each top-level row over the phases, and keeps its p99 in the last phase."""
    summary: dict = {"exit_status": process.wait()}
    if not output_path.exists():
        return summary
    report = json.loads(output_path.read_text())
    summary |= {"wrong_answer_count": report["wrong_answer_count"], "notes": report.get("notes", [])}
    for phase in report["phases"]:
        for row in phase["rows"]:
            if not row.get("is_detail"):
                totals = summary.setdefault(row["name"], {"count": 0, "error_count": 0})
                totals |= {"count": totals["count"] + row["count"], "error_count": totals["error_count"] + row["error_count"], "p99_ms": row["p99_ms"]}
    return summary


def sample_node(node: dict) -> dict:
    values = read_metrics(node["metrics_url"])
    names = ["process_cpu_seconds_total", "process_resident_memory_bytes", "go_memstats_heap_objects", "go_goroutines", "process_open_fds"]
    if node["role"] == "storage":
        names += ["baltradb_storage_engine_disk_bytes", "baltradb_storage_replica_bytes", "baltradb_storage_backup_lag_seconds"]
    return {name: values[name] for name in names}


def get_disk_bytes(path: str) -> int:
    return int(subprocess.run(["du", "-sB1", path], capture_output=True, text=True).stdout.split()[0])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=pathlib.Path, help="receives the workloads' reports and logs")
    parser.add_argument("--minutes", type=float, default=90)
    parser.add_argument("--databases", type=int, default=10_000)
    parser.add_argument("--rate", type=int, default=400, help="app-mix operations per second")
    parser.add_argument("--viral-rate", type=int, default=400)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    options.output_directory.mkdir(parents=True, exist_ok=True)
    generator, exit_status = random.Random(options.seed), 0
    fleet_flags = f"--databases {options.databases} --settle-timeout 0s"
    with Cluster("--storage-nodes", "4", "--hot-ru-per-second", "300", "--storage-flag=--restore-window=1h") as cluster:
        if start_workload(cluster, "fleet", options.output_directory / "setup.json", f"{fleet_flags} --step setup").wait():
            raise RuntimeError(f"the setup failed; see {options.output_directory}/setup.log")
        start_time, round_index = time.monotonic(), 0
        while time.monotonic() - start_time < options.minutes * 60:
            round_index += 1
            fleet_path, noisy_path = (options.output_directory / f"{name}-{round_index}.json" for name in ("fleet", "noisy"))
            fleet = start_workload(cluster, "fleet", fleet_path, f"{fleet_flags} --step run --seed {round_index} --rate {options.rate} --first-query-rate 20 --duration 170s")
            noisy = start_workload(cluster, "noisy", noisy_path, f"--prefix noisy{round_index} --idle 200 --steady 2 --steady-rate 20 --setup-concurrency 2 "
                                   "--first-query-rate 5 --runaways 0 --quiet 5s --ramp 20s --hold 30s "
                                   f"--modes {VIRAL_MODES[round_index % len(VIRAL_MODES)]} --viral-rate {options.viral_rate} --viral-connections 64 --repack-timeout 2m")
            time.sleep(generator.uniform(20, 140))
            record = {"round": round_index, "fault": inject_fault(cluster, generator), "fleet": summarize_report(fleet, fleet_path), "noisy": summarize_report(noisy, noisy_path)}
            record |= {"minute": round((time.monotonic() - start_time) / 60, 1), "status": cluster.call_admin("GET", "/v1/status")[1],
                       "nodes": {node["name"]: sample_node(node) for node in cluster.get_nodes()},
                       "disk_bytes": {name: get_disk_bytes(f"{cluster.directory}/{name}") for name in ("storage-1", "backup")}}
            print(json.dumps(record), flush=True)
            exit_status = exit_status or record["fleet"]["exit_status"] or record["noisy"]["exit_status"]
        for check in (["range", "check"], ["backup", "verify"]):
            exit_status = subprocess.run([BALTRADB, *check, "--data-dir", cluster.directory], stdout=sys.stderr).returncode or exit_status
    return exit_status


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    sys.exit(main())
