"""A table that is created before finalization works after a rollback to 83917fea (docs/upgrades.md).

Its `regproc` default names `cstring_in`, which 83917fea lacks. A refusal of that table is right too. CONTROL=1 names a function of both.
"""
import os
import subprocess
import tempfile

import psycopg

from cluster import IS_CONTROL, Cluster, run_case

FLAGS = "--storage-nodes", "1", "--query-nodes", "1"


def check():
    previous_binary = os.environ["BALTRADB_VERSION_6"]
    function_name = "now" if IS_CONTROL else "cstring_in"
    with tempfile.TemporaryDirectory() as directory:
        with Cluster(*FLAGS, binary=previous_binary, directory=directory) as cluster:
            cluster.create_database("shop")
        with Cluster(*FLAGS, directory=directory) as cluster:
            try:
                cluster.connect("shop").execute(f"CREATE TABLE item (id int, handler regproc DEFAULT '{function_name}')")
            except (psycopg.errors.FeatureNotSupported, psycopg.errors.UndefinedFunction):
                if IS_CONTROL:
                    raise
                return None
        with Cluster(*FLAGS, binary=previous_binary, directory=directory) as cluster:
            violations, connection = [], cluster.connect("shop")
            try:
                connection.execute("INSERT INTO item (id) VALUES (1)")
            except psycopg.Error as error:
                violations.append(f"INSERT gives {error.sqlstate} ({error.diag.message_primary})")
            dump = subprocess.run(["pg_dump", cluster.get_url("shop")], capture_output=True, text=True, timeout=60)
            if dump.returncode:
                violations.append(f"pg_dump exits with {dump.returncode} ({dump.stderr.splitlines()[0]})")
            return "after a rollback, " + " and ".join(violations) if violations else None


run_case(check)
