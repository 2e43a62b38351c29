"""The logins of a throttled database with 2,100 default settings take little CPU time, and leave a neighbor its latency.

The app connects for each request, from 16 threads. The control stores the same 2,100 names in one setting.
"""
import collections
import threading
import time

import psycopg

from cluster import Cluster, IS_CONTROL, PASSWORD, run_case
from neighbor_load import describe_gap, measure_latencies
from node_memory import get_cpu_seconds

SETTING_COUNT, THREAD_COUNT, DURATION_SECONDS = 2100, 16, 10
SCOPES = ["DATABASE shop", "ROLE app", "ROLE app IN DATABASE shop"]
NEIGHBOR_TEXT = "SELECT * FROM item WHERE id = 1"


def check():
    with Cluster("--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        cluster.create_database("neighbor", {})
        neighbors = [cluster.connect("neighbor") for _ in range(4)]
        neighbors[0].execute("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
        with cluster.connect("shop") as connection:
            connection.execute(f"CREATE ROLE app LOGIN PASSWORD '{PASSWORD}'")
            names = [f"flag.feature_{index}" for index in range(SETTING_COUNT)]
            connection.execute(f"ALTER ROLE app SET flag.features = '{','.join(names)}'" if IS_CONTROL
                               else "".join(f"ALTER {SCOPES[index % len(SCOPES)]} SET {name} = 'on';" for index, name in enumerate(names)))
        assert cluster.call_admin("PATCH", "/v1/databases/shop", {"budget": {"ru_per_second": 1000, "burst_ru": 1000}})[0] == 200
        baseline = measure_latencies(neighbors, NEIGHBOR_TEXT, 3)
        url, outcomes, stop_event = f"postgres://app:{PASSWORD}@{cluster.info['sql_addrs'][0]}/shop", collections.Counter(), threading.Event()

        def repeat_requests():
            while not stop_event.wait(0.1):
                try:
                    with psycopg.connect(url, autocommit=True) as connection:
                        connection.execute("SELECT 1")
                    outcomes["ok"] += 1
                except psycopg.Error as error:
                    outcomes[error.sqlstate] += 1

        for _ in range(THREAD_COUNT):
            threading.Thread(target=repeat_requests, daemon=True).start()
        time.sleep(3)
        query_pid = cluster.get_nodes("query")[0]["pid"]
        start_cpu_seconds = get_cpu_seconds(query_pid)
        loaded = measure_latencies(neighbors, NEIGHBOR_TEXT, DURATION_SECONDS)
        processor_count = (get_cpu_seconds(query_pid) - start_cpu_seconds) / DURATION_SECONDS
        stop_event.set()
        print(f"requests: {dict(outcomes)}; the query node used {processor_count:.2f} processors\nbefore: {baseline}\nduring: {loaded}")
        violations = [describe_gap(baseline, loaded)]
        if processor_count > 0.9:
            violations.append(f"the query node used {processor_count:.1f} processors for a database with a ceiling of 1,000 RU/s")
        return "; ".join(filter(None, violations))


run_case(check)
