"""Promise: data that a release has stored opens whole in every later one.

808e25a9 stores a view that orders by ctid, which new statements may not do. With CONTROL=1, the view orders by a column.
"""
import os
import tempfile

import psycopg

from cluster import Cluster, IS_CONTROL, run_case


def check():
    with tempfile.TemporaryDirectory() as directory:
        with Cluster(binary=os.environ["BALTRADB_FORMAT_3"], directory=directory) as cluster:
            cluster.create_database("shop")
            cluster.connect("shop").execute(f"""CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1), (2);
                CREATE VIEW listing AS SELECT id FROM item ORDER BY {"id" if IS_CONTROL else "ctid"} DESC""")
        with Cluster(directory=directory) as cluster:
            try:
                ids, _ = cluster.connect("shop").execute("SELECT array(TABLE listing), pg_get_viewdef('listing'::regclass)").fetchone()
            except psycopg.NotSupportedError as error:
                return f"the view cannot be read or dumped: {error}"
            if ids != [2, 1]:
                return f"the view returned {ids}, expected [2, 1]"


run_case(check)
