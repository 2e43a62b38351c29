"""A reading block that has called a PL/pgSQL function gets 40001 after DDL on a table that nothing in it uses.

CONTROL=1 evaluates the function's expression in the query.
"""
import psycopg
from cluster import IS_CONTROL, Cluster, run_case


def check_blocks():
    failures = []
    with Cluster() as cluster:
        cluster.create_database("shop")
        app, migrator = cluster.connect("shop", 0), cluster.connect("shop", 1)
        app.execute("""CREATE TABLE item (price int); INSERT INTO item VALUES (1); CREATE TABLE unrelated (); CREATE SEQUENCE ticket;
                       CREATE FUNCTION double_price(price int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 2 * price; END'""")
        for index, (preparation, statement) in enumerate([("SELECT 1", "SELECT now()"), ("DECLARE tickets CURSOR WITH HOLD FOR SELECT nextval('ticket')", "COMMIT")]):
            app.execute("BEGIN")
            app.execute("SELECT 2 * price FROM item" if IS_CONTROL else "SELECT double_price(price) FROM item")
            app.execute(preparation)
            migrator.execute("UPDATE item SET price = price + 1")
            migrator.execute(f"ALTER TABLE unrelated ADD column_{index} int")
            try:
                app.execute(statement)
            except psycopg.Error as error:
                failures.append(f"{statement} got {error.sqlstate}")
            app.execute("ROLLBACK")
    return "; ".join(failures)


run_case(check_blocks)
