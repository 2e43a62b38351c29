"""FETCH, in a block that only reads, gets 40001 if another session creates an unrelated table while it runs.

The function only makes the FETCH last 2 s. PostgreSQL 17 returns the rows. The control runs the query without a cursor.
"""
import time

from background_statement import BackgroundStatement
from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item SELECT generate_series(1, 20); CREATE TABLE sale (item_id int PRIMARY KEY);
CREATE FUNCTION count_sales(id int) RETURNS int STABLE LANGUAGE plpgsql AS $$
BEGIN PERFORM pg_sleep(0.1); RETURN (SELECT count(*) FROM sale WHERE item_id = id); END $$"""
QUERY = "SELECT id, count_sales(id) FROM item"


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        app, other = cluster.connect("shop"), cluster.connect("shop", 1)
        app.execute(SCHEMA)
        app.execute("BEGIN")
        app.execute("DECLARE items CURSOR FOR " + QUERY)
        statement = BackgroundStatement(app, QUERY if IS_CONTROL else "FETCH 20 items")
        time.sleep(0.5)
        other.execute("CREATE TABLE unrelated (id int)")
        if (outcome := statement.wait_for_outcome(30)) not in ("FETCH 20", "SELECT 20"):
            return f"expected 20 rows, got {outcome}"


run_case(check)
