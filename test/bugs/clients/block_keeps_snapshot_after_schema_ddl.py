"""A block's statement sees the commits that were acknowledged before it began, unless one changes what the block has read.

The block has read a row that never changes. Another session renames a schema that the block has not used, and inserts into another table.
With CONTROL=1, it renames no schema.
"""
from cluster import IS_CONTROL, Cluster, run_case


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        block, other = cluster.connect("shop"), cluster.connect("shop", 1)
        block.execute("CREATE TABLE item (price int); INSERT INTO item VALUES (10); CREATE TABLE payment (id int); CREATE SCHEMA archive")
        block.execute("BEGIN")
        block.execute("TABLE item")
        if not IS_CONTROL:
            other.execute("ALTER SCHEMA archive RENAME TO history")
        other.execute("INSERT INTO payment VALUES (1)")
        if (row_count := block.execute("SELECT count(*) FROM payment").fetchone()[0]) != 1:
            return f"expected 1 payment, got {row_count}"


run_case(check)
