"""A ROW(...) default keeps its meaning when its column's type changes (docs/schema.md: Stored expressions).

The default must still round to the modifier of the field, as in PostgreSQL 17.

CONTROL=1 has a cast in the default.
"""
from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = f"""
CREATE TYPE price AS (amount numeric(4, 1), currency text);
CREATE TABLE product (cost price DEFAULT ROW(1.26, 'EUR'){"::price" if IS_CONTROL else ""});
ALTER TABLE product ALTER cost TYPE text;
"""


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        with cluster.connect("shop") as connection:
            connection.execute(SCHEMA)
            cost = connection.execute("INSERT INTO product DEFAULT VALUES RETURNING cost").fetchone()[0]
    if cost != "(1.3,EUR)":
        return f"the default is {cost}, expected (1.3,EUR)"


run_case(check)
