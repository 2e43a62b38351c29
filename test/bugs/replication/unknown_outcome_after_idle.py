"""Promise: `40003` needs 10 s without a leader, and statements wait through a failover. Takes 13 minutes.

Connections to several databases are idle for 12.5 minutes, while a neighbor in their range writes. The leader is then paused,
and each connection runs an INSERT. With CONTROL=1, each connection also runs an INSERT just before the pause.
"""
import concurrent.futures
import signal
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case
from helpers import get_leader

IDLE_SECONDS = 760
DATABASE_COUNT = 4


def insert_row(connection):
    start_time = time.monotonic()
    try:
        outcome = connection.execute("INSERT INTO item VALUES (1)").statusmessage
    except psycopg.Error as error:
        outcome = f"{error.sqlstate} ({error.diag.message_detail})"
    return outcome, round(time.monotonic() - start_time, 1)


def check():
    with Cluster("--query-nodes", "1", "--ranges-per-node=-1") as cluster:
        connections = []
        for index in range(DATABASE_COUNT + 1):
            cluster.create_database(f"app{index}")
            connections.append(cluster.connect(f"app{index}"))
            connections[-1].execute("CREATE TABLE item (id int)")
            insert_row(connections[-1])
        neighbor = connections.pop()
        for _ in range(IDLE_SECONDS // 5):
            insert_row(neighbor)
            time.sleep(5)
        for connection in connections if IS_CONTROL else []:
            insert_row(connection)
        cluster.signal_node(get_leader(cluster, "app0"), signal.SIGSTOP)
        with concurrent.futures.ThreadPoolExecutor(DATABASE_COUNT) as executor:
            outcomes = list(executor.map(insert_row, connections))
        print(outcomes, "row counts:", [connection.execute("SELECT count(*) FROM item").fetchone()[0] for connection in connections])
        if failures := [(outcome, duration) for outcome, duration in outcomes if outcome != "INSERT 0 1" and duration < 10]:
            return f"{len(failures)} of {DATABASE_COUNT} INSERT statements failed in one failover, the first with {failures[0][0]} after {failures[0][1]} s"


run_case(check)
