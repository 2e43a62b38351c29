"""`backup restore` loads a backup of cluster version 6 into a cluster of version 5, whose query nodes then corrupt a function index.

The command exits with 0. After the upgrade, a lookup by the index returns a row that does not match, another gets XX000, and an insert
gets 23505 for an absent key. If 063643c6 adds an index to the table, every login fails after the upgrade with "catalog record is invalid".
docs/upgrades.md promises that nodes write only the formats of the previous binary until the finalization.

Cause: ClusterRestore compares no cluster versions, and imports a catalog with Index.EntryListID. Release 063643c6 keeps that tagged field,
but does not maintain the entry lists, which this release then trusts. A refusal of the restore passes. CONTROL=1 upgrades the target first.
"""
import os

import psycopg

from backup_helpers import run_restore
from cluster import BALTRADB, IS_CONTROL, Cluster, run_case

PREVIOUS_BINARY = os.path.join(os.path.dirname(BALTRADB), "baltradb-063643c6")


def upgrade_cluster(cluster):
    cluster.kill_all()
    cluster.binary = BALTRADB
    cluster.start()
    status, body = cluster.call_admin("POST", "/v1/upgrade/finalize")
    assert status == 200, body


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
        with Cluster("--query-nodes", "1", binary=PREVIOUS_BINARY) as target:
            if IS_CONTROL:
                upgrade_cluster(target)
            status, _, message = run_restore(target, os.path.join(source.directory, "backup"), "--database", "shop")
            if status != 0:
                assert not IS_CONTROL and "version" in message, message
                return None
            target.connect("shop").execute("INSERT INTO account VALUES (2, 'Bob')")
            if not IS_CONTROL:
                upgrade_cluster(target)
            connection = target.connect("shop")
            connection.execute("UPDATE account SET email = 'Eve' WHERE id = 2")
            try:
                rows = connection.execute("SELECT * FROM account WHERE fold(email) = 'bob'").fetchall()
            except psycopg.Error as error:
                return f"the lookup by the index gets {error.sqlstate}: {error}"
            return f"WHERE fold(email) = 'bob' returns {rows}" if rows else None


run_case(check)
