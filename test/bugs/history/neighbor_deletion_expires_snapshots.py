"""Promise: a READ ONLY block keeps its rows for at least 10 minutes, whatever another database does.

Each of several databases has an open READ ONLY block, and a row that was deleted after the block's first query. Another database,
which has a range of its own, is deleted. Its empty range is then merged into an adjacent one. No node fails.
--merge-delay only shortens the wait, which is 1 minute by default. CONTROL=1 does not delete that database.
"""
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case

NEIGHBOR_NAMES = [f"shop{index}" for index in range(60)]
DELETED_NAMES = [f"viral{index}" for index in range(4)]
OBSERVATION_SECONDS = 25


def check():
    with Cluster("--merge-delay", "5s") as cluster:
        for name in NEIGHBOR_NAMES + DELETED_NAMES:
            cluster.create_database(name)
            with cluster.connect(name) as connection:
                connection.execute("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item SELECT generate_series(1, 10)")
        readers, start_time = {}, time.monotonic()
        for name in NEIGHBOR_NAMES:
            readers[name] = cluster.connect(name)
            readers[name].execute("BEGIN READ ONLY")
            readers[name].execute("SELECT count(*) FROM item")
            with cluster.connect(name) as connection:
                connection.execute("DELETE FROM item WHERE id = 1")
        for name in DELETED_NAMES:
            # A database with much traffic gets this automatically.
            cluster.call_admin("POST", f"/v1/databases/{name}/isolate")
            if not IS_CONTROL:
                cluster.call_admin("DELETE", f"/v1/databases/{name}")
        deadline = time.monotonic() + OBSERVATION_SECONDS
        while time.monotonic() < deadline:
            time.sleep(2)
            failures = []
            for name, reader in readers.items():
                try:
                    row_count = reader.execute("SELECT count(*) FROM item").fetchone()[0]
                    if row_count != 10:
                        return f"the block of {name} counted {row_count} rows, expected 10"
                except psycopg.errors.SerializationFailure:
                    failures.append(name)
            if failures:
                return f"the READ ONLY blocks of {failures} got 40001 at the age of {time.monotonic() - start_time:.0f} s, after other databases were deleted"
        print(cluster.call_admin("GET", "/v1/status")[1])


run_case(check)
