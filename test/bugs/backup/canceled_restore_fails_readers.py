"""Promise: a READ ONLY block keeps its rows for at least 10 minutes, and a restore without a switch has no effect.

In a database that has its own range, the reclamation of a canceled restore's rows invalidates every older snapshot. A READ
ONLY block of a few seconds then gets 40001. CONTROL=1 starts no restore.
"""
import http.client
import json
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case

QUERY = "SELECT count(*), sum(amount) FROM item"


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        writer = cluster.connect("shop")
        writer.execute("CREATE TABLE item (id int PRIMARY KEY, amount int, body text)")
        writer.execute("INSERT INTO item SELECT g, 1, repeat(md5(g::text), 10) FROM generate_series(1, 150000) g")
        assert cluster.call_admin("POST", "/v1/databases/shop/isolate")[0] == 200
        snapshot_id = cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})[1]["id"]

        def get_range_size():
            return cluster.call_admin("GET", "/v1/databases/shop/ranges")[1]["ranges"][0]["size_bytes"]

        reader = cluster.connect("shop")
        reader.execute("BEGIN READ ONLY")
        expected_row = reader.execute(QUERY).fetchone()
        writer.execute("DELETE FROM item WHERE id = 1")
        if not IS_CONTROL:
            initial_size = get_range_size()
            request = http.client.HTTPConnection(cluster.info["admin_urls"][0].removeprefix("http://"))
            request.request("POST", "/v1/databases/shop/restore", json.dumps({"snapshot_id": snapshot_id}), {"Authorization": "Bearer " + cluster.info["admin_token"]})
            while get_range_size() < initial_size + 1_000_000:
                time.sleep(0.005)
            request.close()
        time.sleep(3)
        assert len(cluster.call_admin("GET", "/v1/databases/shop/snapshots")[1]["snapshots"]) == 1, "the restore ended before its cancellation"
        try:
            row = reader.execute(QUERY).fetchone()
        except psycopg.Error as error:
            return f"after a canceled restore, the READ ONLY block got {error.sqlstate}: {error.diag.message_primary}"
        if row != expected_row:
            return f"the READ ONLY block read {row}, expected {expected_row}"


run_case(check)
