"""The kernel does not retransmit a commit that got 40003 (docs/guarantees.md: an unknown outcome).

The first query node is cut off from storage, and `SET state = 'pending'` gets 40003. Through the other query node, the app reads the row unchanged,
and sets the state to 'paid'. It must stay so once the route is back. With CONTROL=1, the partition does not end.
"""
import time

from background_statement import BackgroundStatement
from cluster import Cluster, IS_CONTROL, run_case
from helpers import wait_until_replicated
from partitioned_query_node import connect_when_ready, drop_packets, mark_connections, restart_in_group, restore_route_to_storage


def check():
    mark_connections()
    with Cluster() as cluster:
        wait_until_replicated(cluster)
        cluster.create_database("shop")
        restart_in_group(cluster)
        app, isolated = cluster.connect("shop", 1), connect_when_ready(cluster)
        isolated.execute("CREATE TABLE invoice (id int PRIMARY KEY, state text); INSERT INTO invoice VALUES (1, 'new')")
        isolated.execute("UPDATE invoice SET state = 'new' WHERE id = 1")
        time.sleep(0.3)
        drop_packets(cluster, "dport")
        update = BackgroundStatement(isolated, "UPDATE invoice SET state = 'pending' WHERE id = 1")
        time.sleep(0.3)
        drop_packets(cluster, "sport")
        assert update.wait_for_outcome(30) == "40003", update.outcome
        assert app.execute("UPDATE invoice SET state = 'paid' WHERE id = 1 AND state = 'new'").rowcount == 1
        if not IS_CONTROL:
            restore_route_to_storage()
        for elapsed_seconds in range(1, 23):
            time.sleep(1)
            if (state := app.execute("SELECT state FROM invoice").fetchone()[0]) != "paid":
                return f"the state became {state!r} {elapsed_seconds} s after that UPDATE had got 40003 and a later one had set 'paid'"


run_case(check)
