"""Promise: a restored sequence is at or ahead of its value at the restored moment.

In a split database, values that `SELECT nextval` has returned since the last commit are missing from a snapshot, a
timestamp and the snapshot `before restore`. CONTROL=1 keeps the database in one range.
"""
from backup_helpers import get_range_count, get_timestamp, wait_for_upload
from cluster import Cluster, IS_CONTROL, run_case, wait_until
from helpers import wait_until_replicated


def get_next_value(cluster, name):
    with cluster.connect(name) as connection:
        return connection.execute("SELECT nextval('invoice_number')").fetchone()[0]


def check():
    with Cluster("--max-range-bytes", "256MiB" if IS_CONTROL else "1MiB") as cluster:
        wait_until_replicated(cluster)
        cluster.create_database("shop")
        with cluster.connect("shop") as connection:
            connection.execute("CREATE TABLE item (id int PRIMARY KEY, body text)")
            connection.execute("INSERT INTO item SELECT g, repeat(md5(g::text), 8) FROM generate_series(1, 12000) g")
            connection.execute("CREATE SEQUENCE invoice_number")
        if not IS_CONTROL:
            wait_until(lambda: get_range_count(cluster, "shop") > 1, 30, "range_count > 1")
        wait_for_upload(cluster)
        last_value = max(get_next_value(cluster, "shop") for _ in range(10))
        timestamp = get_timestamp()
        status, snapshot = cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})
        assert status == 201, (status, snapshot)
        wait_for_upload(cluster)

        cluster.create_database("by_snapshot", source={"database": "shop", "snapshot_id": snapshot["id"]})
        cluster.create_database("by_timestamp", source={"database": "shop", "timestamp": timestamp})
        status, body = cluster.call_admin("POST", "/v1/databases/shop/restore", {"snapshot_id": snapshot["id"]})
        assert status == 200, (status, body)
        next_values = {name: get_next_value(cluster, name) for name in ("by_snapshot", "by_timestamp", "shop")}
        if min(next_values.values()) <= last_value:
            return f"nextval had returned {last_value} before the snapshot, but the restored states return {next_values}"


run_case(check)
