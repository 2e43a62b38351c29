"""Promise: a node opens the data of every earlier release, and CHANGELOG.md lists each stored text whose meaning changes.

A view of b8828e1 with a constant key of ROLLUP returns PostgreSQL's rows. After the upgrade it returns other rows, or fails with 42P10,
and so does pg_dump of its database. CONTROL=1 creates the views with this release.
"""
import os
import subprocess

import psycopg

from cluster import BALTRADB, Cluster, IS_CONTROL, run_case

SCHEMA = """
CREATE TABLE sale (region text, amount int);
INSERT INTO sale VALUES ('east', 1), ('west', 2);
CREATE VIEW total AS SELECT 'all' AS product, region, sum(amount) FROM sale GROUP BY ROLLUP (1, region);
CREATE VIEW product AS SELECT DISTINCT 'all'::text AS name FROM sale GROUP BY ROLLUP (name, region) ORDER BY name;
"""


def read_views(cluster):
    results = []
    for query in ("SELECT * FROM total ORDER BY 1, 2", "SELECT * FROM product"):
        try:
            results.append(cluster.connect("shop").execute(query).fetchall())
        except psycopg.Error as error:
            results.append(error.sqlstate)
    return results, subprocess.run(["pg_dump", cluster.get_url("shop")], capture_output=True).returncode


def check():
    with Cluster("--query-nodes", "1", binary=BALTRADB if IS_CONTROL else os.environ["BALTRADB_RELEASED"]) as cluster:
        cluster.create_database("shop")
        cluster.connect("shop").execute(SCHEMA)
        expected = read_views(cluster)
        cluster.kill_all()
        cluster.binary = BALTRADB
        cluster.start()
        actual = read_views(cluster)
        print(cluster.connect("shop").execute("SELECT pg_get_viewdef('total')").fetchone()[0])
        if actual != expected:
            return f"the views' rows and pg_dump's exit status are {actual} after the upgrade, expected {expected}"


run_case(check)
