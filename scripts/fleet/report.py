#!/usr/bin/env python3
"""Merges the results of fleet.sh, and shows where the machines' time went."""
import argparse
import collections
import dataclasses
import datetime
import json
import lzma
import pathlib
import re
import subprocess
import tempfile

Sample = dict[str, float]
GAUGE_PATTERN = re.compile(r"cores|rss_bytes|gomaxprocs|heap_alloc|cache_bytes|sessions|enabled|leaders|replicas$|replica_bytes|lag_seconds|engine_|"
                           r"waiting|steering|degraded|pending|disk_free|headroom|unsaved")
NODE_ROLES = ("storage", "query")
# A first query has these round trips in sequence: TCP, two for TLS, the startup, two for SCRAM, the query, and two to storage.
FIRST_QUERY_ROUND_TRIP_COUNT = 9
# The share of a role's cores that each row of the table has.
TIME_SHARES = {
    "Computing: the server's user time": "node_user", "The server's system calls": "node_system", "Other processes and the kernel's network": "other_busy",
    "Waiting for the disk": "iowait", "Taken by the host": "steal", "Idle": "idle",
}


@dataclasses.dataclass
class Machine:
    name: str
    role: str
    samples: list[Sample]

    def select_samples(self, start_time: float, end_time: float) -> list[Sample]:
        """Omits the samples that lack the node's metrics."""
        samples = [sample for sample in self.samples if start_time <= sample["time"] <= end_time + 1]
        return [sample for sample in samples if len(sample) > 0.5 * max(map(len, samples))]


def read_machines(directory: pathlib.Path) -> list[Machine]:
    return [Machine(path.parent.name, path.name.split(".")[1], list(map(json.loads, lzma.open(path, "rt")))) for path in directory.glob("*/samples.*.xz")]


def compute_figures(samples: list[Sample]) -> Sample:
    """Returns each counter's rate, and each gauge's maximum."""
    first, last = samples[0], samples[-1]
    seconds, deltas = last["time"] - first["time"], {name: value - first.get(name, 0) for name, value in last.items()}
    figures = collections.defaultdict(float, {name: delta / seconds for name, delta in deltas.items() if name != "time" and "_bucket" not in name})
    figures |= {name: max(sample.get(name, 0) for sample in samples) for name in set().union(*samples) if GAUGE_PATTERN.search(name)}
    figures["seconds"] = seconds
    figures["machine_busy"] = sum(figures[name] for name in ("user", "nice", "system", "irq", "softirq"))
    figures["node_busy"] = figures["node_user"] + figures["node_system"]
    figures["other_busy"] = figures["machine_busy"] - figures["node_busy"]
    for prefix in {name.partition("_bucket")[0] for name in deltas if "_bucket" in name}:
        if count := deltas.get(prefix + "_count"):
            buckets = sorted((float(name.split('"')[1]), delta) for name, delta in deltas.items() if name.startswith(prefix + "_bucket"))
            figures[prefix + " mean ms"] = deltas[prefix + "_sum"] / count * 1e3
            figures[prefix + " p99 ms <="] = next((bound for bound, delta in buckets if delta >= 0.99 * count), float("inf")) * 1e3
    return figures


class Interval:
    """The figures of all machines between two times, by role and machine."""

    def __init__(self, machines: list[Machine], start_time: float, end_time: float) -> None:
        self.figures: dict[str, dict[str, Sample]] = collections.defaultdict(dict)
        for machine in sorted(machines, key=lambda machine: machine.role):
            if len(samples := machine.select_samples(start_time, end_time)) > 1:
                self.figures[machine.role][machine.name] = compute_figures(samples)

    def list_values(self, role: str, name: str) -> list[tuple[float, str]]:
        return sorted((figures[name], machine_name) for machine_name, figures in self.figures[role].items())

    def sum_values(self, name: str, *roles: str) -> float:
        return sum(value for role in roles for value, _ in self.list_values(role, name))

    def describe_distribution(self, role: str, name: str) -> str:
        values = self.list_values(role, name)
        return ", ".join(f"{values[int(share * (len(values) - 1))][0]:.3g}" for share in (0.5, 0.9, 1)) + f" ({values[-1][1]})"

    def print_time_table(self, operation_rate: float = 0) -> None:
        def print_row(label: str, cells: list[str]) -> None:
            print("| " + " | ".join([label, *cells]) + " |")

        roles = list(self.figures)
        print_row("", [f"{role} ({len(self.figures[role])})" for role in roles])
        print_row("---", ["---"] * len(roles))
        for label, name in TIME_SHARES.items():
            print_row(label, [f"{self.sum_values(name, role) / self.sum_values('cores', role):.0%}" for role in roles])
        for label, name in (("Busy cores", "machine_busy"), ("Cores taken by the host", "steal")):
            print_row(label + ": median, 90%, most", [self.describe_distribution(role, name) for role in roles])
        print_row("The server's wait for a core, per second that it ran",
                  [f"{self.sum_values('node_runnable', role) / busy:.2f} s" if (busy := self.sum_values("node_busy", role)) else "" for role in roles])
        print_row("Disk writes", [f"{self.sum_values('disk_written_bytes', role) / 1e6:.0f} MB/s" for role in roles])
        if operation_rate:
            print_row("The server's CPU time per operation", [f"{self.sum_values('node_busy', role) / operation_rate * 1e6:.0f} µs" for role in roles])

    def print_storage_totals(self) -> None:
        totals: Sample = collections.defaultdict(float)
        for figures in self.figures["storage"].values():
            for name, rate in figures.items():
                if re.search("placement_actions|snapshots?_|backup_(uploaded|failures|gaps)", name):
                    totals[name.removeprefix("storage_")] += rate * figures["seconds"]
        print("\nTotals:", "; ".join(f"{name} {total:.0f}" for name, total in sorted(totals.items()) if total))
        print("Longest lag of the backup in s (median, 90%, most):", self.describe_distribution("storage", "storage_backup_lag_seconds"))

    def print_counters(self) -> None:
        for role, machines in self.figures.items():
            print(f"\n{role}: the sum over its machines; the median, 90% and most")
            for name in sorted(set().union(*machines.values())):
                if total := self.sum_values(name, role):
                    print(f"  {name[:70]:70} {total:10.4g}  {self.describe_distribution(role, name)}")


def merge_reports(binary: str, paths: list[pathlib.Path]) -> dict:
    """Prints the merged report, and returns it."""
    with tempfile.NamedTemporaryFile() as output:
        subprocess.run([binary, "workload", "merge", "--output", output.name, *paths], check=False)
        return json.load(output)


def parse_time(text: str) -> float:
    return datetime.datetime.fromisoformat(text).timestamp()


def describe_setup(report: dict, machines: list[Machine]) -> Interval:
    start_time = min(parse_time(setup["start_time"]) for setup in report["setups"])
    end_times = sorted(parse_time(setup["end_time"]) for setup in report["setups"])
    whole = Interval(machines, start_time - 5, end_times[-1] + 5)
    node_seconds = sum(figures["node_busy"] * figures["seconds"] for role in NODE_ROLES for figures in whole.figures[role].values())
    core_count = whole.sum_values("cores", *NODE_ROLES)
    print(f"\nThe nodes' {node_seconds:.0f} CPU seconds would take {node_seconds / core_count:.0f} s on their {core_count:.0f} cores.")
    print("\nUntil 90% of the generators had finished:\n")
    Interval(machines, start_time, end_times[(9 * len(end_times) + 9) // 10 - 1]).print_time_table()
    return whole


def describe_phase(report: dict, machines: list[Machine], phase_name: str, round_trip_milliseconds: float) -> Interval:
    phase = next(phase for phase in report["phases"] if phase["name"] == phase_name)
    start_time = parse_time(report["start_time"])
    interval = Interval(machines, start_time + phase["start_second"], start_time + phase["end_second"])
    operation_rate = sum(row["throughput"] * (row.get("extra_operation_count", 0) + (not row.get("is_detail"))) for row in phase["rows"])
    print(f"\nThe limit of a first query without a load balancer is {FIRST_QUERY_ROUND_TRIP_COUNT * round_trip_milliseconds:g} ms, and its client's PBKDF2.")
    print(f"\nIn the phase {phase_name}, at {operation_rate:.0f} operations/s:\n")
    interval.print_time_table(operation_rate)
    return interval


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=pathlib.Path, help="holds one copy of OUTPUT_DIRECTORY for each machine")
    parser.add_argument("name", help='"setup", or the NAME of a run')
    parser.add_argument("--binary", default="bin/baltradb", help="merges the generators' reports")
    parser.add_argument("--phase", default="noisy", help="the phase of a run whose time is shown")
    parser.add_argument("--round-trip-ms", type=float, default=2, help="the network's least round trip")
    parser.add_argument("--counters", action="store_true", help="also list the rate of every counter and the maximum of every gauge")
    arguments = parser.parse_args()
    paths = sorted(arguments.directory.glob(f"*/{arguments.name}.json"))
    if not paths:
        parser.error(f"{arguments.directory} has no */{arguments.name}.json")
    report, machines = merge_reports(arguments.binary, paths), read_machines(arguments.directory)
    interval = describe_phase(report, machines, arguments.phase, arguments.round_trip_ms) if report["phases"] else describe_setup(report, machines)
    interval.print_storage_totals()
    if arguments.counters:
        interval.print_counters()


if __name__ == "__main__":
    main()
