"""Promise: an acknowledged commit is never lost.

With the stale counters of b8828e1, CREATE INDEX gets the index ID of its own table's primary key. DROP INDEX after the upgrade
must keep the table's rows. CONTROL=1 uses an AFTER trigger. WAIT=700 also awaits the reclamation.
"""
import os
import time

from backup_helpers import run_restore, wait_for_upload
from cluster import BALTRADB, Cluster, IS_CONTROL, run_case


def check():
    violations = []

    def check_rows(cluster, name, moment=""):
        with cluster.connect(name) as connection:
            ids = [row[0] for row in connection.execute("SELECT id FROM totals ORDER BY id")]
        print(name, moment, ids, flush=True)
        if ids != [1, 2, 3]:
            violations.append(f"totals in {name} has {ids}{moment}, expected [1, 2, 3]")

    with Cluster("--query-nodes", "1", binary=os.environ["BALTRADB_RELEASED"]) as cluster:
        cluster.create_database("shop")
        with cluster.connect("shop") as connection:
            for statement in (
                "CREATE TABLE item (id int PRIMARY KEY)",
                "CREATE TABLE summary (id int PRIMARY KEY)",
                "CREATE TABLE totals (id int PRIMARY KEY, amount int)",
                "CREATE FUNCTION clear_all() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN TRUNCATE summary, totals; RETURN NULL; END'",
                f"CREATE TRIGGER clear_all {'AFTER' if IS_CONTROL else 'BEFORE'} TRUNCATE ON item EXECUTE FUNCTION clear_all()",
                "TRUNCATE item",
            ):
                connection.execute(statement)
        cluster.kill_all()
        cluster.start()
        with cluster.connect("shop") as connection:
            connection.execute("CREATE INDEX negative_totals ON totals (amount) WHERE amount < 0")
            connection.execute("INSERT INTO totals VALUES (1, 1), (2, 2)")
        cluster.kill_all()
        cluster.binary = BALTRADB
        cluster.start()
        with cluster.connect("shop") as connection:
            connection.execute("TRUNCATE summary")
            connection.execute("DROP INDEX negative_totals")
            connection.execute("INSERT INTO totals VALUES (3, 3)")
        check_rows(cluster, "shop")
        cluster.create_database("clone", source={"database": "shop"})
        check_rows(cluster, "clone")
        snapshot_id = cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})[1]["id"]
        cluster.create_database("snapshot", source={"database": "shop", "snapshot_id": snapshot_id})
        check_rows(cluster, "snapshot")
        time.sleep(int(os.environ.get("WAIT", "0")))
        check_rows(cluster, "shop", " at the end")
        wait_for_upload(cluster)
        cluster.kill_all()
        with Cluster("--query-nodes", "1") as new_cluster:
            assert run_restore(new_cluster, os.path.join(cluster.directory, "backup"), "--database", "shop")[0] == 0
            check_rows(new_cluster, "shop", " after backup restore")
    return "; ".join(violations)


run_case(check)
