"""Promise: a holder that lost the lease of its advisory lock cannot commit a write.

The holder's query node is paused until another connection has acquired the lock and has committed under it. The former
holder then runs a block whose only write is an update by primary key. With CONTROL=1 the table has had no contention
before, so the update is not deferred.
"""
import signal
import threading
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case

LOCK_KEY = 42


def create_row_contention(cluster):
    """Makes blocks queue for row 1, which enables deferred updates for the table."""
    deadline = time.monotonic() + 3

    def run_blocks(query_index):
        with cluster.connect("shop", query_index) as connection:
            while time.monotonic() < deadline:
                connection.execute("BEGIN")
                connection.execute("UPDATE counter SET value = value + 1 WHERE id = 1")
                connection.execute("COMMIT")

    threads = [threading.Thread(target=run_blocks, args=(index % 2,)) for index in range(8)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        former_holder, new_holder = cluster.connect("shop", 0), cluster.connect("shop", 1)
        new_holder.execute("CREATE TABLE counter (id int PRIMARY KEY, value int); INSERT INTO counter VALUES (1, 0), (2, 0)")
        if not IS_CONTROL:
            create_row_contention(cluster)
        former_holder.execute("SELECT pg_advisory_lock(%s)", [LOCK_KEY])

        query_node = cluster.get_nodes("query")[0]
        cluster.signal_node(query_node, signal.SIGSTOP)
        new_holder.execute("SELECT pg_advisory_lock(%s)", [LOCK_KEY])
        new_holder.execute("UPDATE counter SET value = 200 WHERE id = 2")
        cluster.signal_node(query_node, signal.SIGCONT)

        try:
            former_holder.execute("BEGIN")
            former_holder.execute("UPDATE counter SET value = 100 WHERE id = 2")
            outcome = former_holder.execute("COMMIT").statusmessage
        except psycopg.Error as error:
            outcome = error.sqlstate
        value = new_holder.execute("SELECT value FROM counter WHERE id = 2").fetchone()[0]
        print(f"outcome of the former holder: {outcome}, value: {value}")
        if value != 200:
            return f"the former holder committed while another connection held the advisory lock: expected value 200, got {value}"


run_case(check)
