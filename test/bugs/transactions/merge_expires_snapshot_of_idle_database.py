"""A READ ONLY block keeps its snapshot when its idle range merges with a neighbor whose writes have expired from the history.

docs/sql.md (Transactions) promises that such a block keeps its rows for at least 10 minutes. pg_dump uses such a block, with COPY, after
which no replay can hide a conflict.

All settings are the defaults: the neighbor is isolated as a hot database is, and merges a minute after that ends.
Takes 15 minutes, because history must expire first. With CONTROL=1, each idle database is written once before its block.
"""
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case
from helpers import list_ranges, wait_until_replicated

IDLE_NAMES = [f"shop{index}" for index in range(100)]
HOT_NAMES = ["viral0", "viral1"]
HISTORY_EXPIRY_SECONDS, OBSERVATION_SECONDS = 700, 130


def check():
    with Cluster("--query-nodes", "1") as cluster:
        end_time = time.monotonic() + HISTORY_EXPIRY_SECONDS
        wait_until_replicated(cluster)
        for name in IDLE_NAMES + HOT_NAMES:
            cluster.create_database(name)
        for name in IDLE_NAMES:
            with cluster.connect(name) as connection:
                connection.execute("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
        while time.monotonic() < end_time:
            for name in HOT_NAMES:
                # A database with much traffic gets this automatically, and keeps its range for as long.
                assert cluster.call_admin("POST", f"/v1/databases/{name}/isolate")[0] == 200
                with cluster.connect(name) as connection:
                    connection.execute("CREATE TABLE IF NOT EXISTS event (body text); INSERT INTO event VALUES ('a')")
            time.sleep(10)
        connections = {name: cluster.connect(name) for name in IDLE_NAMES}
        for connection in connections.values():
            if IS_CONTROL:
                connection.execute("UPDATE item SET id = 2")
            connection.execute("BEGIN READ ONLY")
            with connection.cursor().copy("COPY item TO STDOUT") as copy:
                list(copy)
        start_time, range_count = time.monotonic(), len(list_ranges(cluster))
        while (age := time.monotonic() - start_time) < OBSERVATION_SECONDS:
            for name, connection in connections.items():
                try:
                    connection.execute("TABLE item")
                except psycopg.errors.SerializationFailure as error:
                    return f"a READ ONLY block of {name} got 40001 after {age:.0f} s, as {range_count} ranges became {len(list_ranges(cluster))}: {error}"
            time.sleep(2)
        assert len(list_ranges(cluster)) < range_count, "no ranges were merged"


run_case(check)
