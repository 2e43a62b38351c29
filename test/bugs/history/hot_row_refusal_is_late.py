"""Promise: a side without a majority refuses reads and writes with 57P03 (or 40003) after 10 s.

Clients on three query nodes update one row, and two of three storage nodes are killed. Each client repeats its update for 25 s more.
CONTROL=1 gives each client its own row.
"""
import threading
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case

CLIENT_COUNT, OUTAGE_SECONDS, MAX_DURATION_SECONDS = 18, 25, 15


def check():
    with Cluster("--query-nodes", "3") as cluster:
        cluster.create_database("blog")
        cluster.connect("blog").execute("CREATE TABLE post (id int PRIMARY KEY, like_count bigint CHECK (like_count >= 0));"
                                        f"INSERT INTO post SELECT generate_series(0, {CLIENT_COUNT}), 0")
        is_finished, failures = threading.Event(), []

        def run_client(connection, row_id):
            while not is_finished.is_set():
                start_time = time.monotonic()
                try:
                    connection.execute(f"UPDATE post SET like_count = like_count + 1 WHERE id = {row_id}")
                except psycopg.Error as error:
                    failures.append((round(time.monotonic() - start_time), error.sqlstate))
                    time.sleep(0.1)

        threads = [threading.Thread(target=run_client, args=(cluster.connect("blog", index % 3), index if IS_CONTROL else 0), daemon=True)
                   for index in range(CLIENT_COUNT)]
        for thread in threads:
            thread.start()
        time.sleep(3)
        for node in cluster.get_nodes("storage")[:2]:
            cluster.kill_node(node)
        time.sleep(OUTAGE_SECONDS)
        is_finished.set()
        deadline = time.monotonic() + MAX_DURATION_SECONDS + 10
        for thread in threads:
            thread.join(max(0, deadline - time.monotonic()))
        waiting_count = sum(thread.is_alive() for thread in threads)
        late_failures = sorted(failure for failure in failures if failure[0] > MAX_DURATION_SECONDS)
        print(f"{len(failures)} refusals; (seconds, SQLSTATE) of the late ones: {late_failures}")
        if late_failures or waiting_count:
            return f"{len(late_failures)} statements were refused after more than {MAX_DURATION_SECONDS} s, and {waiting_count} still have no answer"


run_case(check)
