"""The logins of a throttled database take all of a query node's processors, and delay a neighbor's statements.

A role has 2,100 defaults from ALTER DATABASE and ALTER ROLE, within the limit of 256 KiB. Each login then takes about 100 ms of CPU time. The app connects
for each request, from 16 threads. Its hard ceiling is 1,000 RU/s, which is 2.5% of a processor, and its statements get 53400, but its logins
continue at about 20 per second. They use two processors without a slot, and a neighbor's p99 goes from 2 ms to hundreds.
The control stores the same 2,100 names in one setting.

Promise: docs/guarantees.md section 4; docs/sql.md "Limits": logins count against the budget.
Cause: settings.Values.With (internal/sql/settings/values.go) copies the whole map for each assignment, so Session.makeLoginSettings
(internal/sql/login_role.go) is quadratic. It takes no step or slot, and runs before delayThrottledLogin, which allows 20 logins per
second of any cost.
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
