"""One autoscaled app whose statements run in long blocks delays a neighbor's reads a hundredfold.

The app has the default budget and an N+1 bug: each of its 900 connections runs 2,000 small queries in one READ ONLY block. They are
cheap, so they autoscale and saturate a query node with one processor. A neighbor within its base rate then waits behind all of them:
its p50 goes from 0.7 to 60 ms, its p99 from 2 to 170 ms, and its login and first query take 300 ms. The control sends the same queries from the
same connections without BEGIN, and the neighbor's p50 is 4 ms and its p99 20 ms. It needs pgbench, and a free processor for the query node.

Promise: docs/budgets.md "Autoscaling": on a saturated node, a database above its base rate gets 1/16 of the share of one
within it; docs/architecture.md "Admission": the database that has used the least CPU time goes first.
Cause: Session.checkBudget (internal/sql/budget.go) calls Meter.WaitForTurn only for a transaction's first statement, and a statement below
200 us takes no slot. The later statements of the blocks fill Go's run queue, which the neighbor passes through several times for each statement.
Autoscaling lets them take five processors.
"""
import os
import subprocess
import time

from cluster import Cluster, IS_CONTROL, run_case, wait_until
from neighbor_load import describe_gap, measure_latencies

CONNECTION_COUNT, STATEMENTS_PER_BLOCK, DURATION_SECONDS = 900, 2000, 10
APP_TEXT = "SELECT count(*), max(md5(id::text)) FROM item WHERE id BETWEEN :first_id AND :first_id + 150;\n"
NEIGHBOR_TEXT = "SELECT * FROM item WHERE id = 1"


def check():
    with Cluster("--query-nodes", "1", "--node-cpus", "1") as cluster:
        for name in ("shop", "neighbor"):
            cluster.create_database(name, {})
            with cluster.connect(name) as connection:
                connection.execute("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item SELECT generate_series(1, 1000)")
        neighbors, observer = [cluster.connect("neighbor") for _ in range(4)], cluster.connect("shop")
        baseline = measure_latencies(neighbors, NEIGHBOR_TEXT, 3)
        script_path, statements = os.path.join(cluster.directory, "page.sql"), APP_TEXT * STATEMENTS_PER_BLOCK
        with open(script_path, "w") as script_file:
            script_file.write("\\set first_id random(1, 800)\n" + (statements if IS_CONTROL else f"BEGIN READ ONLY;\n{statements}COMMIT;\n"))
        load = subprocess.Popen(["pgbench", "-n", "-M", "extended", "-c", str(CONNECTION_COUNT), "-T", "150", "-f", script_path, cluster.get_url("shop")],
                                stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        try:
            wait_until(lambda: time.sleep(0.5) or observer.execute("SELECT count(*) FROM pg_stat_activity").fetchone()[0] > CONNECTION_COUNT,
                       90, "the connections of pgbench")
            time.sleep(8)
            loaded, start_time = measure_latencies(neighbors, NEIGHBOR_TEXT, DURATION_SECONDS), time.monotonic()
            cluster.connect("neighbor").execute(NEIGHBOR_TEXT)
            first_query_seconds = time.monotonic() - start_time
        finally:
            load.kill()
        print(f"before: {baseline}\nduring: {loaded}\nlogin and first query: {1000 * first_query_seconds:.0f} ms")
        return describe_gap(baseline, loaded)


run_case(check)
