"""Promise: the data, snapshots and backups of a release open whole.

b8828e1 discards the catalog of a rewrite that calls a function with a SET clause, but commits its drops and its rows. After the upgrade, clones
and restores lack the table's rows, and the next new table has those of the rewrite. CONTROL=1 omits the SET clause.
"""
import os

from backup_helpers import run_restore
from cluster import BALTRADB, Cluster, IS_CONTROL, run_case


def take_snapshot(cluster):
    status, body = cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})
    assert status == 201, (status, body)
    return body["id"]


def check():
    violations = []

    def check_rows(cluster, name, table, expected_ids):
        with cluster.connect(name) as connection:
            ids = [row[0] for row in connection.execute(f"SELECT id FROM {table} ORDER BY id")]
        if ids != expected_ids:
            violations.append(f"{table} in {name} has {ids}, expected {expected_ids}")

    with Cluster("--query-nodes", "1", binary=os.environ["BALTRADB_RELEASED"]) as cluster:
        cluster.create_database("shop")
        with cluster.connect("shop") as connection:
            for statement in (
                "CREATE TABLE reading (id int PRIMARY KEY, value int)",
                "INSERT INTO reading VALUES (1, 1), (2, 2)",
                f"CREATE FUNCTION widen(int) RETURNS bigint LANGUAGE plpgsql {'' if IS_CONTROL else 'SET search_path = public'} AS 'BEGIN RETURN $1; END'",
                "ALTER TABLE reading ALTER value TYPE bigint USING widen(value)",
                "INSERT INTO reading VALUES (3, 3)",
            ):
                connection.execute(statement)
        old_snapshot_id = take_snapshot(cluster)
        cluster.kill_all()
        cluster.binary = BALTRADB
        cluster.start()
        with cluster.connect("shop") as connection:
            connection.execute("INSERT INTO reading VALUES (4, 4)")
            connection.execute("CREATE TABLE later (id int PRIMARY KEY, value bigint)")
        check_rows(cluster, "shop", "later", [])
        for name, source, expected_ids in (
            ("clone", {}, [1, 2, 3, 4]),
            ("old-snapshot", {"snapshot_id": old_snapshot_id}, [1, 2, 3]),
            ("new-snapshot", {"snapshot_id": take_snapshot(cluster)}, [1, 2, 3, 4]),
        ):
            cluster.create_database(name, source={"database": "shop", **source})
            check_rows(cluster, name, "reading", expected_ids)
        cluster.kill_all()
        with Cluster("--query-nodes", "1") as new_cluster:
            exit_status, report, error = run_restore(new_cluster, os.path.join(cluster.directory, "backup"), "--database", "shop")
            assert exit_status == 0, (report, error)
            check_rows(new_cluster, "shop", "reading", [1, 2, 3, 4])
            new_cluster.create_database("imported-snapshot", source={"database": "shop", "snapshot_id": old_snapshot_id})
            check_rows(new_cluster, "imported-snapshot", "reading", [1, 2, 3])
    return "; ".join(violations)


run_case(check)
