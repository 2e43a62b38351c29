"""Promise: until an upgrade is finalized, nodes write only the formats that the previous binary reads.

The cluster comes from 808e25a9, so it runs at version 4. With CONTROL=1, the statements run only after the finalization.
"""
import os
import tempfile

import psycopg

from cluster import Cluster, IS_CONTROL, run_case, wait_until

STATEMENTS = [
    "CREATE EXTENSION vector",
    "CREATE EXTENSION earthdistance CASCADE",
    "CREATE EXTENSION moddatetime",
    "ALTER TABLE item ADD location point",
    "CREATE TABLE route (stops point[])",
    "CREATE DOMAIN position_type AS point",
    "CREATE TABLE origin AS SELECT point(0, 0)",
    "CREATE FUNCTION get_x(location point) RETURNS float8 LANGUAGE sql AS 'SELECT location[0]'",
    "CREATE VIEW distances AS SELECT point(id, id) <-> '(0,0)' AS distance FROM item",
    "CREATE INDEX ON item USING gist (point(id, id))",
    "CREATE INDEX ON item USING gin (to_tsvector('german', name))",
    "ALTER TABLE item ADD lexemes tsvector GENERATED ALWAYS AS (to_tsvector('french', name)) STORED",
]


def is_accepted(connection: psycopg.Connection, statement: str) -> bool:
    try:
        connection.execute(statement)
    except psycopg.errors.FeatureNotSupported:
        return False
    return True


def check() -> str | None:
    with tempfile.TemporaryDirectory() as directory:
        with Cluster(binary=os.environ["BALTRADB_FORMAT_3"], directory=directory) as cluster:
            cluster.create_database("shop")
            cluster.connect("shop").execute("CREATE TABLE item (id int PRIMARY KEY, name text)")
        with Cluster(directory=directory) as cluster:
            connection = cluster.connect("shop")
            connection.execute("CREATE EXTENSION citext; CREATE INDEX ON item USING gin (to_tsvector('english', name))")
            if not IS_CONTROL and (accepted := [statement for statement in STATEMENTS if is_accepted(connection, statement)]):
                return f"accepted before the finalization: {accepted}"
            wait_until(lambda: cluster.call_admin("POST", "/v1/upgrade/finalize")[0] == 200, 60, "finalization")
            wait_until(lambda: is_accepted(connection, STATEMENTS[0]), 30, "activation on the query node")
            for statement in STATEMENTS[1:]:
                connection.execute(statement)
    return None


run_case(check)
