"""Promise: ROLLBACK TO undoes only what followed the latest savepoint of that name.

A block that has the savepoint "step" sends "INSERT; RELEASE step; SAVEPOINT step; SELECT" as one query. The INSERT and
both savepoint commands are acknowledged, and the SELECT exceeds statement_timeout. The client rolls back to "step" and
commits, so the row must exist. Another connection creates and drops unrelated tables. The control runs no DDL.
"""
import itertools
import random
import threading
import time

from cluster import Cluster, IS_CONTROL, run_case
from wire import WireConnection, find_error

CLIENT_COUNT, DURATION_SECONDS = 4, 20


def run_block(client, item_id):
    """Returns whether the block has committed after an acknowledged INSERT and a failed SELECT."""
    client.run_query(f"BEGIN; SAVEPOINT step; SET LOCAL statement_timeout = {random.randint(2, 20)}")
    messages = client.run_query(f"""INSERT INTO item VALUES ({item_id}); RELEASE step; SAVEPOINT step;
        SELECT pg_sleep(0.003), (SELECT count(*) FROM category)""")
    if [message[1] for message in messages if message[0] == "C"] == ["INSERT 0 1", "RELEASE", "SAVEPOINT"]:
        if not find_error(client.run_query("ROLLBACK TO step")):
            return ("C", "COMMIT") in client.run_query("COMMIT")
    client.run_query("ROLLBACK")
    return False


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop", 1)
        connection.execute("CREATE TABLE item (id bigint PRIMARY KEY); CREATE TABLE category (id int PRIMARY KEY)")
        committed_ids, item_ids, deadline = [], itertools.count(), time.monotonic() + DURATION_SECONDS

        def run_client():
            client = WireConnection(cluster.get_url("shop"))
            while time.monotonic() < deadline:
                if run_block(client, item_id := next(item_ids)):
                    committed_ids.append(item_id)

        threads = [threading.Thread(target=run_client) for _ in range(CLIENT_COUNT)]
        for thread in threads:
            thread.start()
        while not IS_CONTROL and time.monotonic() < deadline:
            connection.execute("DROP TABLE IF EXISTS unrelated; CREATE TABLE unrelated (id int)")
        for thread in threads:
            thread.join()
        lost_ids = set(committed_ids) - {row[0] for row in connection.execute("SELECT id FROM item")}
        print(f"{len(committed_ids)} blocks committed after a failed SELECT")
        if lost_ids:
            return f"expected the acknowledged rows of {len(committed_ids)} committed blocks, but {len(lost_ids)} are missing"


run_case(check)
