"""Promise: all work is charged, at about 25 µs of CPU time for each request unit.

Each loop runs for 2 s in its own database, on five replicas. `large_row` rewrites a row of 1 MB.
The CPU time of all nodes, less their idle rate, is divided by the charge.
A loop fails if its ratio exceeds 2 (the target is 1.5) in each of three runs, and is also twice that of a cross join, which calibrates the machine.
The control runs only the cross join.
"""
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case
from node_memory import get_cpu_seconds

SECONDS_PER_REQUEST_UNIT, MAX_RATIO = 25e-6, 2.0
CROSS_JOIN = "SELECT count(*) FROM generate_series(1, 100000) a, generate_series(1, 100000) b WHERE a + b = 0"
LOOP_BODIES = {
    "nextval": "PERFORM nextval('counter')",
    "commit": "UPDATE item SET version = version + 1 WHERE id = 1; COMMIT",
    "advisory_lock": "PERFORM pg_advisory_lock(1); PERFORM pg_advisory_unlock(1)",
    "large_row": "UPDATE item SET version = version + 1 WHERE id = 2; COMMIT",
}


def get_cluster_cpu_seconds(cluster):
    return sum(get_cpu_seconds(node["pid"]) for node in cluster.get_nodes())


def measure_ratio(cluster, name, text, idle_rate):
    cluster.create_database(name)
    with cluster.connect(name) as connection:
        connection.execute("CREATE SEQUENCE counter; CREATE TABLE item (id int PRIMARY KEY, version int, body text); "
                           "INSERT INTO item VALUES (1, 0, ''); INSERT INTO item SELECT 2, 0, string_agg(md5(id::text), '') FROM generate_series(1, 31000) id")
        connection.execute("SET statement_timeout = '2s'")
        time.sleep(0.5)
        start_units = cluster.call_admin("GET", f"/v1/databases/{name}")[1]["usage"]["request_units"]
        start_time, start_cpu_seconds = time.monotonic(), get_cluster_cpu_seconds(cluster)
        try:
            connection.execute(text)
        except psycopg.errors.QueryCanceled:
            pass
        cpu_seconds = get_cluster_cpu_seconds(cluster) - start_cpu_seconds - idle_rate * (time.monotonic() - start_time)
    time.sleep(1)
    units = cluster.call_admin("GET", f"/v1/databases/{name}")[1]["usage"]["request_units"] - start_units
    ratio = cpu_seconds / max(1, units) / SECONDS_PER_REQUEST_UNIT
    print(f"{name}: {cpu_seconds:.2f} s of CPU time, {units} RU, ratio {ratio:.2f}", flush=True)
    return ratio


def check():
    with Cluster("--query-nodes", "1", "--storage-nodes", "5", "--replica-count", "5") as cluster:
        time.sleep(3)
        start_cpu_seconds = get_cluster_cpu_seconds(cluster)
        time.sleep(2)
        idle_rate = (get_cluster_cpu_seconds(cluster) - start_cpu_seconds) / 2
        limit = max(MAX_RATIO, 2 * measure_ratio(cluster, "cross_join", CROSS_JOIN, idle_rate))
        violations = []
        for name, body in LOOP_BODIES.items():
            text, ratios = CROSS_JOIN if IS_CONTROL else f"DO $$ BEGIN LOOP {body}; END LOOP; END $$", []
            while len(ratios) < 3 and min(ratios, default=limit) >= limit:
                ratios.append(measure_ratio(cluster, f"{name}{len(ratios)}", text, idle_rate))
            if min(ratios) >= limit:
                violations.append(f"{name} {min(ratios):.1f}")
        return "CPU time divided by the charge: " + ", ".join(violations) if violations else None


run_case(check)
