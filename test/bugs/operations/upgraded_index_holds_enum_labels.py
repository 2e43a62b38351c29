"""The last release accepted an index and a generated column that hold enum labels. After the upgrade, RENAME VALUE outdates them.

Needs BALTRADB_RELEASED. CONTROL=1 creates neither.
"""
import contextlib
import os
import tempfile

import psycopg

from cluster import IS_CONTROL, Cluster, run_case

DEFINITIONS = {"indexed": "create index on indexed ((kind || '/'))", "computed": "alter table computed add path text generated always as (kind || '/') stored"}
COUNT_QUERIES = {"indexed": "select count(*) from indexed where kind || '/' = %s", "computed": "select count(*) from computed where path = %s"}


def check():
    with tempfile.TemporaryDirectory(prefix="baltradb-case-") as directory:
        with Cluster(binary=os.environ["BALTRADB_RELEASED"], directory=directory) as cluster:
            cluster.create_database("shop")
            with cluster.connect("shop") as connection:
                connection.execute("create type unrelated as enum ('post')")
                for table, definition in DEFINITIONS.items():
                    connection.execute(f"create type {table}_kind as enum ('post'); create table {table} (kind {table}_kind); insert into {table} values ('post')")
                    if not IS_CONTROL:
                        connection.execute(definition)
        with Cluster(directory=directory) as cluster, cluster.connect("shop") as connection:
            connection.execute("alter type unrelated rename value 'post' to 'article'")
            violations = []
            for table in ["indexed"] if IS_CONTROL else DEFINITIONS:
                with contextlib.suppress(psycopg.errors.ObjectNotInPrerequisiteState):
                    connection.execute(f"alter type {table}_kind rename value 'post' to 'article'")
                label = connection.execute(f"select kind::text from {table}").fetchone()[0]
                if connection.execute(COUNT_QUERIES[table], [label + "/"]).fetchone()[0] != 1:
                    violations.append(f"a query of {table} misses the row with label {label}")
            return "; ".join(violations)


run_case(check)
