"""A query that streams a result, loads 50,000 rows and then runs 1,000 UPDATE ... RETURNING times out beside another session's inserts into that table.

Promise (docs/budgets.md): a price follows the work that a statement does. Alone, the query takes about 1 s.
Cause: each statement of a streaming transaction advances its snapshot, so each result repeats the pass of CheckBulkConditions.
With CONTROL=1, the other session does not write.
"""
import concurrent.futures
import itertools
import threading
import time

from background_statement import execute_statement
from cluster import IS_CONTROL, Cluster, run_case

QUERY = "SELECT repeat('x', 100000) FROM setting; INSERT INTO item SELECT generate_series(1, 50000);" + "".join(
    f"UPDATE setting SET id = {index} RETURNING id;" for index in range(1000))


def insert_rows(connection, is_finished):
    for index in itertools.count(1):
        execute_statement(connection, "SELECT 1" if IS_CONTROL else f"INSERT INTO item VALUES (-{index})")
        if is_finished.wait(0.01):
            return


def check():
    with Cluster() as cluster, concurrent.futures.ThreadPoolExecutor() as pool:
        cluster.create_database("shop", {})
        loader, is_finished = cluster.connect("shop"), threading.Event()
        loader.execute("CREATE TABLE item (id int PRIMARY KEY); CREATE TABLE setting (id int)")
        loader.execute("INSERT INTO item VALUES (0); INSERT INTO setting VALUES (1)")
        pool.submit(insert_rows, cluster.connect("shop", 1), is_finished)
        start_time, timer = time.monotonic(), threading.Timer(15, loader.cancel)
        timer.start()
        outcome = execute_statement(loader, QUERY)
        timer.cancel()
        is_finished.set()
        print(f"{outcome} after {time.monotonic() - start_time:.1f} s")
        return None if outcome.startswith("SELECT") else f"the load got {outcome}, expected success"


run_case(check)
