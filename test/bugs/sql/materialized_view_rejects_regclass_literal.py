"""CREATE MATERIALIZED VIEW resolves the names in its query under the session's search_path, as in PostgreSQL 17 (docs/sql.md).

That includes literals of regclass and regtype, although the query runs under pg_catalog, pg_temp. CONTROL=1 qualifies the names.
"""
import psycopg
from cluster import IS_CONTROL, Cluster, run_case

PREFIX = "public." if IS_CONTROL else ""
QUERIES = [
    f"SELECT nextval('{PREFIX}line_number'), id FROM orders",
    f"SELECT attname FROM pg_attribute WHERE attrelid = '{PREFIX}orders'::regclass",
    f"SELECT enumlabel FROM pg_enum WHERE enumtypid = '{PREFIX}status'::regtype",
]


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        connection, failures = cluster.connect("shop"), []
        connection.execute("CREATE TABLE orders AS SELECT 1 AS id; CREATE SEQUENCE line_number; CREATE TYPE status AS ENUM ('open')")
        for index, query in enumerate(QUERIES):
            try:
                connection.execute(f"CREATE MATERIALIZED VIEW report_{index} AS {query}")
            except psycopg.ProgrammingError as error:
                failures.append(f"{query}: {error.sqlstate}")
        return "; ".join(failures)


run_case(check)
