"""Promise: a routine that a release has stored gives the same result in every later one.

808e25a9 has no built-in point, so the body's unqualified name denotes the database's own type. With CONTROL=1, the function has
the search_path that the changelog recommends.
"""
import os
import tempfile

from cluster import Cluster, IS_CONTROL, run_case

QUERY = "SELECT convert_to_json('(1,2)')"


def check() -> str | None:
    with tempfile.TemporaryDirectory() as directory:
        with Cluster(binary=os.environ["BALTRADB_FORMAT_3"], directory=directory) as cluster:
            cluster.create_database("shop")
            connection = cluster.connect("shop")
            connection.execute("""CREATE TYPE point AS (x int, y int);
                CREATE FUNCTION convert_to_json(input text) RETURNS json LANGUAGE sql AS 'SELECT to_json(input::point)'""")
            expected = connection.execute(QUERY).fetchone()
        with Cluster(directory=directory) as cluster:
            connection = cluster.connect("shop")
            if IS_CONTROL:
                connection.execute("ALTER FUNCTION convert_to_json SET search_path = public, pg_catalog")
            if (actual := connection.execute(QUERY).fetchone()) != expected:
                return f"the function returned {actual}, expected {expected}"
    return None


run_case(check)
