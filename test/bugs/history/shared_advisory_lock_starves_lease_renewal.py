"""Promise: pg_try_advisory_xact_lock_shared does not wait, and a session on a healthy node keeps its advisory locks.

Each session holds an exclusive lock of its own, and repeatedly takes one shared lock that nobody holds exclusively. An observer tries the
exclusive locks. There is no fault. With CONTROL=1 each session's shared lock has another key.
"""

import threading
import time

from background_statement import execute_statement
from cluster import IS_CONTROL, Cluster, run_case

SESSION_COUNT, LOAD_DURATION = 200, 60
# The locks of this query end with it.
FREE_KEY_QUERY = f"SELECT key FROM generate_series(0, {SESSION_COUNT - 1}) key WHERE pg_try_advisory_xact_lock(1, key)"


def take_shared_locks(connection, key, stop_event, durations):
    while not stop_event.is_set():
        start_time = time.monotonic()
        execute_statement(connection, f"SELECT pg_try_advisory_xact_lock_shared(2, {key})")
        durations.append(time.monotonic() - start_time)
        time.sleep(0.1)


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        observer, connections = cluster.connect("shop"), [cluster.connect("shop", index % 2) for index in range(SESSION_COUNT)]
        stop_event, durations, threads = threading.Event(), [], []
        for index, connection in enumerate(connections):
            connection.execute(f"SELECT pg_advisory_lock(1, {index})")
            threads.append(threading.Thread(target=take_shared_locks, args=(connection, index if IS_CONTROL else 0, stop_event, durations), daemon=True))
        for thread in threads:
            thread.start()
        start_time, free_keys = time.monotonic(), []
        while not free_keys and time.monotonic() < start_time + LOAD_DURATION:
            time.sleep(0.2)
            free_keys = [row[0] for row in observer.execute(FREE_KEY_QUERY)]
        stop_event.set()
        for thread in threads:
            thread.join()
        print(f"{len(durations)} shared locks in {time.monotonic() - start_time:.0f} s, the slowest in {max(durations):.1f} s")
        if free_keys:
            return f"another session acquired the exclusive locks {free_keys}, which their holders had not released"


run_case(check)
