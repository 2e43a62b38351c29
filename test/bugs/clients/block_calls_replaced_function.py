"""A block calls the definition of a function that was acknowledged before its statement began.

The block has read a row that never changes, and has not used the function. With CONTROL=1, it has read nothing.
"""
from cluster import IS_CONTROL, Cluster, run_case


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        block, migration = cluster.connect("shop"), cluster.connect("shop", 1)
        block.execute("CREATE TABLE item (price int); INSERT INTO item VALUES (10); CREATE FUNCTION get_rate() RETURNS int RETURN 1")
        block.execute("BEGIN")
        if not IS_CONTROL:
            block.execute("SELECT price FROM item")
        migration.execute("CREATE OR REPLACE FUNCTION get_rate() RETURNS int RETURN 2")
        if (total := block.execute("SELECT price * get_rate() FROM item").fetchone()[0]) != 20:
            return f"expected 20, got {total}"


run_case(check)
