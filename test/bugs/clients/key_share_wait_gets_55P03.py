"""An update of a unique column waits until the holder of FOR KEY SHARE on its row ends, as in PostgreSQL.

The holder idles for 7 s. With CONTROL=1, it idles for 1 s.
"""
import time

from background_statement import BackgroundStatement
from cluster import IS_CONTROL, Cluster, run_case


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        holder, waiter = cluster.connect("shop"), cluster.connect("shop")
        holder.execute("CREATE TABLE parent (id int PRIMARY KEY, code int UNIQUE); INSERT INTO parent VALUES (1, 1)")
        holder.execute("BEGIN; SELECT FROM parent WHERE id = 1 FOR KEY SHARE")
        update = BackgroundStatement(waiter, "UPDATE parent SET code = 2 WHERE id = 1")
        time.sleep(1 if IS_CONTROL else 7)
        holder.execute("ROLLBACK")
        if (outcome := update.wait_for_outcome(10)) != "UPDATE 1":
            return f"expected UPDATE 1, got {outcome}"


run_case(check)
