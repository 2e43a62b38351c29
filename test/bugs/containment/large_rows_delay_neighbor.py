"""Promise: a neighbor's writes keep a bounded p99.

Databases on the default budget each update one row of 14 MB on one connection. Neighbors insert one small row every 50 ms.
The baseline, in the same run, is the same load with rows of 14 kB. The control uses those rows twice.
"""
import os
import time

from cluster import Cluster, IS_CONTROL, run_case
from neighbor_load import StatementLoad, describe_gap, measure_latencies

WRITER_COUNT, NEIGHBOR_COUNT = int(os.environ.get("WRITER_COUNT", "8")), 6
LARGE_ROW_SIZE, SMALL_ROW_SIZE, DURATION_SECONDS = 14_000_000, 14_000, 5


def measure_beside_writers(cluster, neighbors, prefix, row_size):
    names = [f"{prefix}{index}" for index in range(WRITER_COUNT)]
    for name in names:
        cluster.create_database(name, budget={})
        with cluster.connect(name) as connection:
            connection.execute("CREATE TABLE document (id int PRIMARY KEY, version int, body bytea)")
            connection.execute("INSERT INTO document VALUES (1, 0, %b)", [os.urandom(row_size)])
    time.sleep(1)
    load = StatementLoad([cluster.get_url(name) for name in names], "UPDATE document SET version = version + 1 WHERE id = 1")
    latencies = measure_latencies(neighbors, "INSERT INTO event DEFAULT VALUES", DURATION_SECONDS)
    print(f"rows of {row_size} bytes: writers {load.stop()}; neighbors: {latencies}")
    return latencies


def check():
    with Cluster() as cluster:
        neighbors = []
        for index in range(NEIGHBOR_COUNT):
            cluster.create_database(f"neighbor{index}", budget={})
            # The neighbors use the other query node, so they share only the storage nodes with the writers.
            neighbors.append(cluster.connect(f"neighbor{index}", 1))
            neighbors[-1].execute("CREATE TABLE event (id uuid PRIMARY KEY DEFAULT gen_random_uuid())")
        baseline = measure_beside_writers(cluster, neighbors, "small", SMALL_ROW_SIZE)
        loaded = measure_beside_writers(cluster, neighbors, "large", SMALL_ROW_SIZE if IS_CONTROL else LARGE_ROW_SIZE)
        return describe_gap(baseline, loaded)


run_case(check)
