"""After the upgrade, ON CONFLICT no longer finds a released unique index on nullif(date, timestamp).

Needs BALTRADB_RELEASED. CONTROL=1 compares with a date instead of a timestamp.
"""
import os
import tempfile

import psycopg

from cluster import IS_CONTROL, Cluster, run_case

EXPRESSION = "nullif(due_date, created_at)"
COLUMN_TYPE = "date" if IS_CONTROL else "timestamp"
UPSERT = f"insert into task values ('2020-01-01') on conflict ({EXPRESSION}) do nothing"


def check():
    with tempfile.TemporaryDirectory(prefix="baltradb-case-") as directory:
        with Cluster(binary=os.environ["BALTRADB_RELEASED"], directory=directory) as cluster:
            cluster.create_database("shop")
            with cluster.connect("shop") as connection:
                connection.execute(f"create table task (due_date date, created_at {COLUMN_TYPE}); create unique index on task ({EXPRESSION})")
                connection.execute(UPSERT)
        with Cluster(directory=directory) as cluster, cluster.connect("shop") as connection:
            try:
                connection.execute(UPSERT)
            except psycopg.errors.InvalidColumnReference as error:
                return f"the upsert that the release accepted gives {error.sqlstate}: {error}"


run_case(check)
