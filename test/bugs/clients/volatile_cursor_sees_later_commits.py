"""A cursor with a volatile function reads no row ahead, and so returns the commits that precede its FETCH (README.md).

The control's block is READ ONLY.
"""
from cluster import Cluster, IS_CONTROL, run_case


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        reader, writer = cluster.connect("shop"), cluster.connect("shop")
        writer.execute("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
        reader.execute("BEGIN READ ONLY" if IS_CONTROL else "BEGIN")
        reader.execute("DECLARE items CURSOR FOR SELECT id, random() FROM item")
        writer.execute("INSERT INTO item VALUES (2)")
        row_count = reader.execute("MOVE ALL items").rowcount
        return None if row_count == 1 else f"expected 1 row, got {row_count}"


run_case(check)
