"""Blocks that only read, each through a cursor with a generated name, run concurrently (docs/transactions.md, Admission).

The control's cursor name is constant.
"""
import concurrent.futures
import time
import uuid

from cluster import Cluster, IS_CONTROL, run_case

CLIENT_COUNT, WARMUP_SECONDS, MEASURED_SECONDS, BLOCK_SECONDS = 8, 8, 4, 0.05


def count_commits(connection, row_id, start_time):
    commit_count = 0
    while time.monotonic() < start_time + WARMUP_SECONDS + MEASURED_SECONDS:
        with connection.transaction(), connection.cursor(name="items" if IS_CONTROL else f"items_{uuid.uuid4().hex}") as cursor:
            cursor.execute("SELECT stock FROM item WHERE id = %s", (row_id,))
            cursor.fetchall()
            time.sleep(BLOCK_SECONDS)
        commit_count += time.monotonic() > start_time + WARMUP_SECONDS
    return commit_count


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        connections = [cluster.connect("shop") for _ in range(CLIENT_COUNT)]
        connections[0].execute("CREATE TABLE item (id int PRIMARY KEY, stock int); INSERT INTO item SELECT n, 0 FROM generate_series(0, 999) n")
        with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as executor:
            rate = sum(executor.map(count_commits, connections, range(CLIENT_COUNT), [time.monotonic()] * CLIENT_COUNT)) / MEASURED_SECONDS
        print(f"{rate:.0f} blocks/s")
        return None if rate > 2 / BLOCK_SECONDS else f"{CLIENT_COUNT} clients commit {rate:.0f} blocks/s of {BLOCK_SECONDS} s each"


run_case(check)
