"""Promise: LOCK TABLE follows PostgreSQL's conflict table, and such a wait lasts until the holder ends.

One block holds LOCK TABLE in ACCESS EXCLUSIVE mode. Another block, which is not READ ONLY, reads the table. With CONTROL=1, the read
runs in autocommit mode.
"""
from background_statement import BackgroundStatement
from cluster import Cluster, IS_CONTROL, run_case


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        holder, reader = cluster.connect("shop", 0), cluster.connect("shop", 1)
        holder.execute("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
        holder.execute("BEGIN")
        holder.execute("LOCK TABLE item IN ACCESS EXCLUSIVE MODE")
        if not IS_CONTROL:
            reader.execute("BEGIN")
        read = BackgroundStatement(reader, "SELECT * FROM item")
        outcome = read.wait_for_outcome(7)
        holder.execute("COMMIT")
        if outcome is not None:
            return f"expected the read to wait for the holder, got {outcome} after {read.duration:.1f} s"


run_case(check)
