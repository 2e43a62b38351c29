"""CREATE ROLE with a long PASSWORD obeys the budget, statement_timeout and the node's memory.

Three databases each pass a password of 9 MB (U+FDFA, which SASLprep expands 11 times) to a sign-up function.
The control sends the same text, and uses its MD5 hash as the password.
"""
import collections
import threading
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case
from neighbor_load import describe_gap, measure_latencies
from node_memory import MemoryMonitor, describe_excess, get_cpu_seconds, get_resident_mib

MEMORY_MIB, DURATION_SECONDS = 512, 12
DATABASE_NAMES = ["app_1", "app_2", "app_3"]
PASSWORD_LENGTH, TIMEOUT_SECONDS, SECONDS_PER_REQUEST_UNIT = 3_000_000, 1, 25e-6
NEIGHBOR_TEXT = "SELECT * FROM item WHERE id = 1"


def check():
    with Cluster("--query-nodes", "1", "--node-memory", f"{MEMORY_MIB}MiB") as cluster:
        monitor, query_pid = MemoryMonitor(cluster), cluster.get_nodes("query")[0]["pid"]
        for name in [*DATABASE_NAMES, "neighbor"]:
            cluster.create_database(name, {})
        neighbors = [cluster.connect("neighbor") for _ in range(4)]
        neighbors[0].execute("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
        connections = [cluster.connect(name, options=f"-c statement_timeout={TIMEOUT_SECONDS}s") for name in DATABASE_NAMES]
        for connection in connections:
            connection.execute(f"""CREATE FUNCTION sign_up(password text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
                EXECUTE format('CREATE ROLE %I LOGIN PASSWORD %L', gen_random_uuid(), {"md5(password)" if IS_CONTROL else "password"}); END $$""")
        baseline = measure_latencies(neighbors, NEIGHBOR_TEXT, 3)
        outcomes, durations, deadline = collections.Counter(), [], time.monotonic() + DURATION_SECONDS

        def repeat_sign_up(connection):
            while (start_time := time.monotonic()) < deadline and not connection.closed:
                try:
                    connection.execute("SELECT sign_up(%s)", ["\ufdfa" * PASSWORD_LENGTH])
                    outcomes["ok"] += 1
                except psycopg.Error as error:
                    outcomes[error.sqlstate] += 1
                durations.append(time.monotonic() - start_time)
                time.sleep(max(0, start_time + 1 - time.monotonic()))

        start_cpu_seconds = get_cpu_seconds(query_pid)
        threads = [threading.Thread(target=repeat_sign_up, args=(connection,), daemon=True) for connection in connections]
        for thread in threads:
            thread.start()
        loaded = measure_latencies(neighbors, NEIGHBOR_TEXT, DURATION_SECONDS)
        for thread in threads:
            thread.join(60)
        print(f"sign-ups: {dict(outcomes)}, longest {max(durations):.1f} s\nneighbor before: {baseline}\nneighbor during: {loaded}")
        violations = [describe_excess(cluster, monitor, MEMORY_MIB), describe_gap(baseline, loaded)]
        if max(durations) > TIMEOUT_SECONDS + 2:
            violations.append(f"a statement ran for {max(durations):.1f} s with statement_timeout {TIMEOUT_SECONDS} s")
        if get_resident_mib(query_pid):
            cpu_seconds = get_cpu_seconds(query_pid) - start_cpu_seconds
            for connection in connections:
                connection.close()
            time.sleep(1)
            charged_seconds = SECONDS_PER_REQUEST_UNIT * sum(
                cluster.call_admin("GET", "/v1/databases/" + name)[1]["usage"]["request_units"] for name in DATABASE_NAMES)
            print(f"query node CPU time {cpu_seconds:.1f} s, charged {charged_seconds:.1f} s")
            if cpu_seconds > 3 + 4 * charged_seconds:
                violations.append(f"{cpu_seconds:.1f} s of CPU time were charged as {charged_seconds:.1f} s")
        return "; ".join(filter(None, violations))


run_case(check)
