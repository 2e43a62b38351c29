"""Promise: a transaction can last 10 minutes. Takes about 16 minutes, because the cluster must first be idle for 12.

A node that restarts in an idle cluster resumes its version clock at its history floor, 10 to 12 minutes behind its peers.
"""
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case
from helpers import get_leader, stop_node, transfer_leadership, wait_until_replicated

IDLE_SECONDS = 780
TRANSACTION_SECONDS = 170


def check():
    with Cluster() as cluster:
        wait_until_replicated(cluster)
        for name in ("shop", "blog"):
            cluster.create_database(name)
            with cluster.connect(name) as connection:
                connection.execute("CREATE TABLE item (id int PRIMARY KEY, body text); INSERT INTO item VALUES (1, repeat('a', 500))")
        time.sleep(IDLE_SECONDS)
        restarted_node, other_node = cluster.get_nodes("storage")[:2]
        if not IS_CONTROL:
            stop_node(cluster, restarted_node)
            cluster.restart_node(restarted_node)
            time.sleep(10)
        cluster.call_admin("POST", "/v1/databases/shop/isolate", {})
        transfer_leadership(cluster, "shop", restarted_node)
        reader, writer = cluster.connect("shop"), cluster.connect("shop")
        reader.execute("BEGIN READ ONLY")
        reader.execute("SELECT body FROM item")
        start_time = time.monotonic()
        writer.execute("UPDATE item SET body = repeat('b', 500)")
        print("leader of the update:", get_leader(cluster, "shop")["name"])
        transfer_leadership(cluster, "blog", other_node)
        cluster.connect("blog").execute("UPDATE item SET body = 'c'")
        while (age := time.monotonic() - start_time) < TRANSACTION_SECONDS:
            try:
                reader.execute("SELECT body FROM item")
            except psycopg.Error as error:
                return f"a READ ONLY transaction of age {age:.0f} s got {error.sqlstate}: {error}"
            time.sleep(2)


run_case(check)
