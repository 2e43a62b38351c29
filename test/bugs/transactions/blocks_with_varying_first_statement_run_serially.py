"""Blocks on unrelated rows run concurrently although their first statement has a varying trace comment (docs/transactions.md, Admission).

The control's comment is constant.
"""
import concurrent.futures
import time
import uuid

from cluster import Cluster, IS_CONTROL, run_case

CLIENT_COUNT, WARMUP_SECONDS, MEASURED_SECONDS, BLOCK_SECONDS = 16, 4, 3, 0.02


def count_commits(connection, row_id, start_time):
    commit_count = 0
    while time.monotonic() < start_time + WARMUP_SECONDS + MEASURED_SECONDS:
        trace_id = "0" if IS_CONTROL else uuid.uuid4().hex
        with connection.transaction():
            connection.execute(f"SELECT stock FROM item WHERE id = %s /*traceparent='{trace_id}'*/", (row_id,))
            time.sleep(BLOCK_SECONDS)
            connection.execute("UPDATE item SET stock = stock + 1 WHERE id = %s", (row_id,))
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
