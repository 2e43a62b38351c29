"""Promise: a procedure can commit if its CALL is the only statement up to Sync.

asyncpg and postgres.js send Parse, Describe and Flush, read the description, and then send Bind, Execute and Sync.
The control sends the same CALL in one round trip.
"""
from cluster import Cluster, IS_CONTROL, run_case
from wire import WireConnection, find_error


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute("""
            CREATE TABLE item (id int PRIMARY KEY);
            CREATE PROCEDURE add_items(first_id int) LANGUAGE plpgsql AS $$
            BEGIN INSERT INTO item VALUES (first_id); COMMIT; INSERT INTO item VALUES (first_id + 1); END $$""")
        client = WireConnection(cluster.get_url("shop"))
        execute = client.parse_and_execute if IS_CONTROL else client.describe_and_execute
        error = find_error(execute("CALL add_items($1)", [1]))
        row_count = connection.execute("SELECT count(*) FROM item").fetchone()[0]
        if error or row_count != 2:
            return f"expected CALL to succeed with 2 rows, got error {error} and {row_count} rows"


run_case(check)
