"""The `backup restore` of 063643c6 loads a backup of cluster version 6 into a cluster of version 5, whose query nodes then corrupt a function index.

That binary compares no versions. Its nodes may refuse the database, which must be intact after the upgrade. CONTROL=1 writes nothing before the upgrade.
"""
import contextlib
import os
import subprocess

import psycopg

from backup_helpers import make_restore_command
from cluster import BALTRADB, IS_CONTROL, Cluster, run_case


def check():
    with Cluster("--query-nodes", "1") as source:
        source.create_database("shop")
        source.connect("shop").execute("""
            CREATE FUNCTION fold(text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN lower($1); END';
            CREATE TABLE account (id int PRIMARY KEY, email text);
            CREATE UNIQUE INDEX ON account (fold(email));
            INSERT INTO account VALUES (1, 'Ann')""")
        assert source.call_admin("POST", "/v1/databases/shop/snapshots", {})[0] == 201
        source.kill_all()
        with Cluster("--query-nodes", "1", binary=os.environ["BALTRADB_VERSION_5"]) as target:
            _, *arguments = make_restore_command(target, os.path.join(source.directory, "backup"))
            subprocess.run([target.binary, *arguments], check=True, timeout=120)
            for statement in () if IS_CONTROL else ("INSERT INTO account VALUES (2, 'Bob')", "CREATE INDEX ON account (email)"):
                with contextlib.suppress(psycopg.Error):
                    target.connect("shop").execute(statement)
            target.kill_all()
            target.binary = BALTRADB
            target.start()
            assert target.call_admin("POST", "/v1/upgrade/finalize")[0] == 200
            try:
                connection = target.connect("shop")
                connection.execute("UPDATE account SET email = 'Eve' WHERE id = 2")
                rows = connection.execute("SELECT * FROM account WHERE fold(email) IN ('ann', 'bob')").fetchall()
            except psycopg.Error as error:
                return f"the upgraded database gets {error.sqlstate}: {error}"
            return None if rows == [(1, "Ann")] else f"the lookup by the index returns {rows}"


run_case(check)
