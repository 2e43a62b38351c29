"""An autoscaled app whose statements run in long blocks leaves a neighbor its latency.

Each of 900 connections runs 2,000 small queries in one READ ONLY block, which saturates a query node with one processor.
The control sends the same queries without BEGIN. It needs pgbench, and a free processor for the query node.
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
