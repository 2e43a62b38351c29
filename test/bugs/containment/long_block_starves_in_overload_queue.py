"""While a viral app saturates a query node, its blocks of over 16 statements neither stall nor get 40001.

600 connections run cheap autocommit reads. Four clients each read a row, run 40 reads by key without a pause, and update the row. Another query node
updates the same rows ten times per second. The control's blocks have 10 reads. It needs pgbench, and a free processor for the query node.
"""
import collections
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from background_statement import execute_statement
from cluster import IS_CONTROL, Cluster, run_case, wait_until

CONNECTION_COUNT, CLIENT_COUNT, DURATION_SECONDS, READ_COUNT = 600, 4, 25, 10 if IS_CONTROL else 40


def run_blocks(connection, row_id, deadline):
    """Returns each block's last outcome and the duration of its slowest statement."""
    reads = [f"SELECT * FROM item WHERE id = {item_id}" for item_id in range(READ_COUNT)]
    statements = ["BEGIN", f"SELECT total FROM account WHERE id = {row_id}", *reads, f"UPDATE account SET total = total + 1 WHERE id = {row_id}", "COMMIT"]
    results = []
    while time.monotonic() < deadline:
        max_duration = 0
        for statement in statements:
            start_time = time.monotonic()
            outcome = execute_statement(connection, statement)
            max_duration = max(max_duration, time.monotonic() - start_time)
            if outcome[0].isdigit():
                connection.execute("ROLLBACK")
                break
        results.append((outcome, max_duration))
    return results


def run_updates(connection, row_id, deadline):
    while time.monotonic() < deadline:
        execute_statement(connection, f"UPDATE account SET total = total + 1 WHERE id = {row_id}")
        time.sleep(0.1)


def check():
    with Cluster("--node-cpus", "1") as cluster:
        cluster.create_database("shop", {})
        observer = cluster.connect("shop", 1)
        observer.execute(f"""CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item SELECT generate_series(1, 1000);
            CREATE TABLE account (id int PRIMARY KEY, total int); INSERT INTO account SELECT generate_series(0, {CLIENT_COUNT}), 0""")
        clients, updaters = ([cluster.connect("shop", query_index) for _ in range(CLIENT_COUNT)] for query_index in (0, 1))
        script_path = os.path.join(cluster.directory, "page.sql")
        with open(script_path, "w") as script_file:
            script_file.write("\\set first_id random(1, 800)\nSELECT count(*), max(md5(id::text)) FROM item WHERE id BETWEEN :first_id AND :first_id + 150;\n")
        load = subprocess.Popen(["pgbench", "-n", "-M", "extended", "-c", str(CONNECTION_COUNT), "-T", "120", "-f", script_path, cluster.get_url("shop")],
                                stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        try:
            wait_until(lambda: time.sleep(0.5) or observer.execute("SELECT count(*) FROM pg_stat_activity").fetchone()[0] > CONNECTION_COUNT,
                       60, "the connections of pgbench")
            time.sleep(3)
            deadline = time.monotonic() + DURATION_SECONDS
            with ThreadPoolExecutor(2 * CLIENT_COUNT) as pool:
                for row_id, updater in enumerate(updaters):
                    pool.submit(run_updates, updater, row_id, deadline)
                futures = [pool.submit(run_blocks, client, row_id, deadline) for row_id, client in enumerate(clients)]
            results = [result for future in futures for result in future.result()]
        finally:
            load.kill()
    outcome_counts, max_duration = collections.Counter(outcome for outcome, _ in results), max(duration for _, duration in results)
    summary = f"outcomes {dict(outcome_counts)}; the slowest statement took {max_duration:.1f} s"
    print(summary)
    return summary if outcome_counts["40001"] or max_duration > 3 else None


run_case(check)
