"""In PostgreSQL, a cursor omits the rows that are committed after its DECLARE. That of a block that has written returns them (README.md).

The control's block is READ ONLY.
"""
from cluster import Cluster, IS_CONTROL, run_case


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        reader, writer = cluster.connect("shop"), cluster.connect("shop")
        writer.execute("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1); CREATE TABLE job (id int)")
        reader.execute("BEGIN READ ONLY" if IS_CONTROL else "BEGIN")
        if not IS_CONTROL:
            reader.execute("INSERT INTO job VALUES (1)")
        reader.execute("DECLARE items CURSOR FOR SELECT id FROM item")
        writer.execute("INSERT INTO item VALUES (2)")
        rows = reader.execute("FETCH ALL FROM items").fetchall()
        return None if rows == [(1,)] else f"expected the rows [(1,)], got {rows}"


run_case(check)
