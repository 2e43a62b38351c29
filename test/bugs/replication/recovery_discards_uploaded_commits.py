"""Promise (docs/operations.md): `range recover` restores a database whose backup is newer than its survivor, with its snapshots, and reports it.

A database of several ranges returns whole, and its surviving rows stay in a suspended copy if the backup lacks a commit of theirs.
"""
import json
import subprocess

from backup_helpers import wait_for_upload
from cluster import BALTRADB, Cluster, run_case, wait_until
from helpers import list_ranges
from operator_steps import wait_until_leaderless, wait_until_replicated


def check():
    with Cluster("--query-nodes", "1", "--max-range-bytes", "256KiB", "--placement-interval", "200ms") as cluster:
        def count_rows(name):
            return cluster.connect(name).execute("SELECT count(*) FROM item").fetchone()[0]

        def create_snapshot():
            return cluster.call_admin("POST", "/v1/databases/small/snapshots", {})[1]["id"]

        for name, row_count in (("small", 1), ("split", 250)):
            cluster.create_database(name)
            cluster.connect(name).execute(f"CREATE TABLE item AS SELECT i, repeat(md5(i::text), 40) FROM generate_series(1, {row_count}) i")
        wait_until(lambda: len(list_ranges(cluster, "split")) > 1, 60, "split of the database")
        wait_until_replicated(cluster)
        wait_for_upload(cluster)
        survivor, *lost_nodes = cluster.get_nodes("storage")
        cluster.kill_node(survivor)
        for name in ("small", "split"):
            cluster.connect(name).execute("INSERT INTO item VALUES (0)")
        snapshot_ids = [create_snapshot()]
        assert cluster.call_admin("POST", "/v1/databases/split/snapshots", {})[0] == 201
        for node in lost_nodes:
            cluster.kill_node(node)
        cluster.restart_node(survivor)

        def recover_ranges():
            wait_until_leaderless(cluster)
            output = subprocess.check_output([BALTRADB, "range", "recover", "--accept-data-loss", "--json", "--data-dir", cluster.directory], timeout=60)
            return {database["name"]: database for database in json.loads(output)["databases"]}

        outcomes = {name: (database["outcome"], count_rows(name)) for name, database in recover_ranges().items()}
        if outcomes != {"small": ("restored", 2), "split": ("restored", 251)}:
            return f"the outcomes and row counts are {outcomes}"
        cluster.connect("small").execute("INSERT INTO item VALUES (-1)")
        for row_count, snapshot_id in enumerate([*snapshot_ids, create_snapshot()], 2):
            cluster.create_database(f"clone{row_count}", source={"database": "small", "snapshot_id": snapshot_id})
            assert count_rows(f"clone{row_count}") == row_count

        for node in lost_nodes:
            cluster.restart_node(node)
        wait_until_replicated(cluster)
        assert not {node["node_id"] for node in lost_nodes} & set(list_ranges(cluster)[0]["replica_node_ids"])
        wait_for_upload(cluster)
        cluster.kill_node(lost_nodes[0])
        cluster.connect("split").execute("INSERT INTO item VALUES (-1)")
        cluster.kill_node(lost_nodes[1])
        name = recover_ranges()["split"].get("copy_name", "split")
        print("the last commit is in", name)
        assert cluster.call_admin("PATCH", f"/v1/databases/{name}", {"suspended": False})[0] == 200
        return None if count_rows(name) == 252 else f"{name} lacks the last commit"


run_case(check)
