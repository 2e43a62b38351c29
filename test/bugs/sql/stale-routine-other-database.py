"""Promise: no shared plan reaches another database.

Database "first" fetches from a cursor after replacing the function that the cursor calls. Its catalog then equals that of
database "second", which has never had the old body. CONTROL=1 leaves out the FETCH.
"""
from cluster import Cluster, IS_CONTROL, run_case

TABLE = "CREATE TABLE prices (amount int); INSERT INTO prices VALUES (100)"
FUNCTION = "CREATE OR REPLACE FUNCTION get_price() RETURNS int LANGUAGE sql AS '{}'"
OLD_BODY = "UPDATE prices SET amount = 1 RETURNING amount"
NEW_BODY = "SELECT amount FROM prices"


def check():
    with Cluster() as cluster:
        for name, body in (("first", OLD_BODY), ("second", NEW_BODY)):
            cluster.create_database(name)
            with cluster.connect(name) as connection:
                connection.execute(TABLE)
                connection.execute(FUNCTION.format(body))
        with cluster.connect("first") as connection, connection.transaction():
            connection.execute("DECLARE prices CURSOR FOR SELECT get_price()")
            connection.execute(FUNCTION.format(NEW_BODY))
            if not IS_CONTROL:
                connection.execute("FETCH prices")
        with cluster.connect("second") as connection:
            price = connection.execute("SELECT get_price()").fetchone()[0]
            stored_amount = connection.execute("SELECT amount FROM prices").fetchone()[0]
        if (price, stored_amount) != (100, 100):
            return f'database "second" ran a function body of database "first": result {price}, stored amount {stored_amount}, expected 100 and 100'


run_case(check)
