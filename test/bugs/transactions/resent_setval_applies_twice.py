"""Promise: sequence values are unique, and a lost reply applies nothing twice.

One setval moves a sequence forward, and the leader is killed after it has sent the entry to its followers. Other connections call nextval throughout.
The followers stall for 0.1 s, which only makes the kill precede the reply. With CONTROL=1, the setval ends before the fault.
"""
import collections
import concurrent.futures
import signal
import time

import psycopg

from background_statement import BackgroundStatement
from cluster import Cluster, IS_CONTROL, run_case, wait_until

ROUND_COUNT, CONNECTION_COUNT = 8, 8


def take_values(connection):
    values = []
    for _ in range(5):
        try:
            values.append(connection.execute("SELECT nextval('invoice_number')").fetchone()[0])
        except psycopg.Error:
            pass
    return values


def run_round(cluster, pool, setter, takers, new_value):
    """Returns the values that nextval has issued."""
    leader, *followers = cluster.get_nodes("storage")
    path = "/v1/databases/shop/transfer-leadership"
    wait_until(lambda: cluster.call_admin("POST", path, {"node_id": leader["node_id"]})[0] == 204, description="the leadership transfer")
    for connection in (setter, *takers):
        connection.execute("SELECT last_value FROM invoice_number")
    statement = f"SELECT setval('invoice_number', {new_value})"
    if IS_CONTROL:
        setter.execute(statement)
    for follower in followers:
        cluster.signal_node(follower, signal.SIGSTOP)
    setval = BackgroundStatement(setter, "SELECT 1" if IS_CONTROL else statement)
    time.sleep(0.05)
    futures = [pool.submit(take_values, taker) for taker in takers]
    time.sleep(0.05)
    cluster.kill_node(leader)
    for follower in followers:
        cluster.signal_node(follower, signal.SIGCONT)
    setval.wait_for_outcome(30)
    values = [value for future in futures for value in future.result()] + take_values(setter)
    cluster.restart_node(leader)
    return values


def check():
    with Cluster() as cluster, concurrent.futures.ThreadPoolExecutor(CONNECTION_COUNT) as pool:
        cluster.create_database("shop")
        setter, takers = cluster.connect("shop", 0), [cluster.connect("shop", 1) for _ in range(CONNECTION_COUNT)]
        setter.execute("CREATE SEQUENCE invoice_number")
        for round_number in range(1, ROUND_COUNT + 1):
            time.sleep(2)
            counts = collections.Counter(run_round(cluster, pool, setter, takers, round_number * 1_000_000))
            if duplicates := sorted(value for value, count in counts.items() if count > 1):
                return f"in round {round_number}, {len(duplicates)} values were issued twice after one setval, from {duplicates[0]} on"


run_case(check)
