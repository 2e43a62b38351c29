"""Promise: an unsupported constraint gets 0A000 when it is declared, and not an error at every write.

With CONTROL=1, the constraints are on ranges.
"""
import psycopg

from cluster import Cluster, IS_CONTROL, run_case

RANGE_CASES = [("int4range", "&&", "[1,2)")]
GEOMETRIC_CASES = [("cube", "&&", "(1),(2)"), ("point", "~=", "(1,2)"), ("point", "<>", "(1,2)")]


def check() -> str | None:
    with Cluster() as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute("CREATE EXTENSION cube")
        for index, (type_name, operator, value) in enumerate(RANGE_CASES if IS_CONTROL else GEOMETRIC_CASES):
            try:
                connection.execute(f"CREATE TABLE areas_{index} (shape {type_name}, EXCLUDE USING gist (shape WITH {operator}))")
            except psycopg.errors.FeatureNotSupported:
                continue
            try:
                connection.execute(f"INSERT INTO areas_{index} VALUES ('{value}')")
            except psycopg.Error as error:
                return f"the first insert under {type_name} WITH {operator} failed: {error}"
    return None


run_case(check)
