"""An autocommit pipeline of psycopg reads one table, and then locks a row of another. It writes nothing.

Another connection inserts into the first table in between. PostgreSQL 17 and the release b8828e1 return the row. The control omits the insert.
"""

import psycopg
from cluster import IS_CONTROL, Cluster, run_case


def check() -> str | None:
    with Cluster() as cluster:
        cluster.create_database("shop")
        client, writer = cluster.connect("shop"), cluster.connect("shop")
        writer.execute("CREATE TABLE visit (id int PRIMARY KEY); CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
        client.execute("SET default_transaction_isolation = serializable")
        try:
            with client.pipeline():
                client.execute("SELECT count(*) FROM visit").fetchone()
                if not IS_CONTROL:
                    writer.execute("INSERT INTO visit VALUES (1)")
                assert client.execute("SELECT id FROM item WHERE id = 1 FOR SHARE").fetchone() == (1,)
        except psycopg.errors.SerializationFailure as error:
            return f"a pipeline without writes got 40001: {error}"


run_case(check)
