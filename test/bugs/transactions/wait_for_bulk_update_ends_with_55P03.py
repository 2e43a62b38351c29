"""Promise: where PostgreSQL would wait too, a wait lasts until the holder ends or lock_timeout.

A block updates 20,000 rows and idles for 8 s. Another connection updates one of those rows. With CONTROL=1, the table has 100 rows.
"""
from background_statement import BackgroundStatement
from cluster import Cluster, IS_CONTROL, run_case


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        holder, waiter = cluster.connect("shop", 0), cluster.connect("shop", 1)
        holder.execute(f"CREATE TABLE item (id int PRIMARY KEY, price int); INSERT INTO item SELECT generate_series(1, {100 if IS_CONTROL else 20_000}), 0")
        holder.execute("BEGIN")
        holder.execute("UPDATE item SET price = 10")
        update = BackgroundStatement(waiter, "UPDATE item SET price = price + 1 WHERE id = 7")
        update.wait_for_outcome(8)
        holder.execute("COMMIT")
        if (outcome := update.wait_for_outcome(10)) != "UPDATE 1":
            return f"expected UPDATE 1 after the holder's commit, got {outcome} after {update.duration:.1f} s"


run_case(check)
