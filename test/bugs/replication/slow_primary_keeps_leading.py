"""A primary that is much slower than its peers loses its leaderships within 10 s, and keeps its replicas (docs/operations.md, Slow nodes).

Each fault gets a new cluster with 200 inserts per second: syncs of 40 ms, three busy processes on the node's only core, and pauses for half of the time.
No leadership may return while the fault lasts. Needs root, FUSE, mkfs.ext4 and three cores. With CONTROL=1 there is no fault, and no leadership may move.
"""
import concurrent.futures
import contextlib
import os
import random
import shutil
import signal
import subprocess
import tempfile
import threading
import time

from cluster import Cluster, IS_CONTROL, run_case
from fuse_disk import mount_disk
from helpers import enter_mount_namespace, get_leader, list_ranges, wait_until_replicated

DATABASE_COUNT, INSERT_INTERVAL = 8, 0.04
QUIET_SECONDS, MAX_MOVE_SECONDS, FAULT_SECONDS = 8, 10, 50
*SHARED_CORES, OWN_CORE = sorted(os.sched_getaffinity(0))


@contextlib.contextmanager
def delay_syncs(_, flush_delay):
    flush_delay.value = 0.04
    yield
    flush_delay.value = 0


@contextlib.contextmanager
def compete_for_core(*_):
    competitors = [subprocess.Popen(["taskset", "-c", str(OWN_CORE), "sh", "-c", "while :; do :; done"]) for _ in range(3)]
    yield
    for competitor in competitors:
        competitor.kill()
        competitor.wait()


@contextlib.contextmanager
def pause_periodically(node, _):
    has_ended = threading.Event()

    def alternate_signals():
        while not has_ended.is_set():
            for signal_number in (signal.SIGSTOP, signal.SIGCONT):
                os.kill(node["pid"], signal_number)
                time.sleep(random.uniform(0.02, 0.06))
    thread = threading.Thread(target=alternate_signals)
    thread.start()
    yield
    has_ended.set()
    thread.join()


def insert_rows(connection, end_time):
    """Returns the start time and the duration of each insert."""
    samples = []
    while (start_time := time.monotonic()) < end_time:
        connection.execute("INSERT INTO item VALUES (1)")
        samples.append((start_time, time.monotonic() - start_time))
        time.sleep(INSERT_INTERVAL)
    return samples


def format_p99(samples, start_time, end_time):
    durations = sorted(duration for sample_time, duration in samples if start_time <= sample_time < end_time)
    return f"{1000 * durations[len(durations) * 99 // 100]:.0f} ms"


def run_fault(cluster, flush_delays, inject_fault):
    wait_until_replicated(cluster)
    connections = []
    for index in range(DATABASE_COUNT):
        cluster.create_database(f"app{index}")
        connections.append(cluster.connect(f"app{index}"))
        connections[-1].execute("CREATE TABLE item (id int)")
    primary = get_leader(cluster, "app0")
    subprocess.run(["taskset", "-a", "-p", "-c", str(OWN_CORE), str(primary["pid"])], check=True, stdout=subprocess.DEVNULL)
    fault_time = time.monotonic() + QUIET_SECONDS
    end_time, last_leading_time = fault_time + FAULT_SECONDS, fault_time
    with concurrent.futures.ThreadPoolExecutor(DATABASE_COUNT) as executor:
        results = executor.map(insert_rows, connections, [end_time] * DATABASE_COUNT)
        time.sleep(QUIET_SECONDS)
        with contextlib.nullcontext() if IS_CONTROL else inject_fault(primary, flush_delays[primary["name"]]):
            while time.monotonic() < end_time:
                if primary["node_id"] in [listed.get("leader_node_id") for listed in list_ranges(cluster)]:
                    last_leading_time = time.monotonic()
                time.sleep(0.25)
        samples = sum(results, [])
    move_seconds, settled_time = last_leading_time - fault_time, fault_time + MAX_MOVE_SECONDS
    print(f"{inject_fault.__name__}: led for {move_seconds:.1f} s; p99 before: {format_p99(samples, 0, fault_time)}, "
          f"in the first 3 s: {format_p99(samples, fault_time, fault_time + 3)}, after {MAX_MOVE_SECONDS} s: {format_p99(samples, settled_time, end_time)}")
    if IS_CONTROL:
        return None if get_leader(cluster, "app0") is primary else "a healthy primary has lost a leadership"
    if move_seconds > MAX_MOVE_SECONDS:
        return f"the primary still led {move_seconds:.0f} s after the start of {inject_fault.__name__}"
    if any(primary["node_id"] not in listed["replica_node_ids"] for listed in list_ranges(cluster)):
        return f"the primary has lost a replica during {inject_fault.__name__}"


def check_fault(inject_fault):
    directory = tempfile.mkdtemp(prefix="baltradb-case-")
    try:
        with contextlib.ExitStack() as stack:
            flush_delays = {name: stack.enter_context(mount_disk(f"{directory}/{name}")) for name in ("storage-1", "storage-2", "storage-3")}
            return run_fault(stack.enter_context(Cluster("--query-nodes", "1", directory=directory)), flush_delays, inject_fault)
    finally:
        shutil.rmtree(directory, ignore_errors=True)


def check():
    enter_mount_namespace()
    os.sched_setaffinity(0, SHARED_CORES)
    return "; ".join(filter(None, map(check_fault, (delay_syncs, compete_for_core, pause_periodically))))


run_case(check)
