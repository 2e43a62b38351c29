"""Blocks of 20 new classes on unrelated rows should run concurrently, but run one at a time at first (README.md).

The control's blocks have one class.
"""
import concurrent.futures
import itertools
import time

from cluster import Cluster, IS_CONTROL, run_case

CLIENT_COUNT, WARMUP_SECONDS, MEASURED_SECONDS, BLOCK_SECONDS = 8, 6, 3, 0.1
CLASS_COUNT = 1 if IS_CONTROL else 20


def count_commits(connection, row_id, start_time):
    commit_count, block_indexes = 0, itertools.count(row_id)
    while time.monotonic() < start_time + WARMUP_SECONDS + MEASURED_SECONDS:
        with connection.transaction():
            connection.execute(f"SELECT stock AS stock_{next(block_indexes) % CLASS_COUNT} FROM item WHERE id = %s", (row_id,))
            time.sleep(BLOCK_SECONDS)
            connection.execute("UPDATE item SET stock = stock + 1 WHERE id = %s", (row_id,))
        commit_count += 0 < time.monotonic() - start_time - WARMUP_SECONDS < MEASURED_SECONDS
    return commit_count


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        connections = [cluster.connect("shop") for _ in range(CLIENT_COUNT)]
        connections[0].execute("CREATE TABLE item (id int PRIMARY KEY, stock int); INSERT INTO item SELECT n, 0 FROM generate_series(0, 999) n")
        with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as executor:
            rate = sum(executor.map(count_commits, connections, range(CLIENT_COUNT), [time.monotonic()] * CLIENT_COUNT)) / MEASURED_SECONDS
        print(f"{rate:.0f} blocks/s")
        return None if rate > 1.5 / BLOCK_SECONDS else f"{CLIENT_COUNT} clients commit {rate:.0f} blocks/s of {BLOCK_SECONDS} s each"


run_case(check)
