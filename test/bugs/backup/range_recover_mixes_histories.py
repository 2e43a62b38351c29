"""Promise: `backup restore` returns a prefix of a database's commits.

After `range recover`, the store still holds the extents of the commits that the recovery has lost. `backup restore` takes
a base image from those and applies the later commits to it. The result is a state that never existed, and its indexes
disagree with its table. CONTROL=1 loses no commit in the recovery.
"""
import os
import time

from backup_helpers import run_restore, wait_for_upload
from cluster import Cluster, IS_CONTROL, run_case, wait_until


def check():
    with Cluster() as old_cluster:
        store = os.path.join(old_cluster.directory, "backup")
        old_cluster.create_database("shop")
        with old_cluster.connect("shop") as connection:
            connection.execute("CREATE TABLE account (id int PRIMARY KEY, email text UNIQUE, balance int); CREATE TABLE scratch (body text)")
            connection.execute("INSERT INTO account VALUES (1, 'a', 100), (2, 'b', 100)")
        wait_for_upload(old_cluster)
        survivor, *lost_nodes = old_cluster.get_nodes("storage")

        if not IS_CONTROL:
            old_cluster.kill_node(survivor)
        with old_cluster.connect("shop") as connection:
            connection.execute("UPDATE account SET balance = balance + CASE id WHEN 1 THEN -50 ELSE 50 END; INSERT INTO account VALUES (3, 'c', 0)")
            # More than 2 MiB of changes cause a base image.
            connection.execute("INSERT INTO scratch VALUES (repeat('x', 200000))")
            for _ in range(15):
                connection.execute("UPDATE scratch SET body = repeat(md5(body), 6250)")
        assert old_cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})[0] == 201
        time.sleep(1)
        for node in lost_nodes:
            old_cluster.kill_node(node)
        if not IS_CONTROL:
            old_cluster.restart_node(survivor)
        time.sleep(5)

        def recover_ranges():
            status, page = old_cluster.call_admin("GET", "/v1/ranges")
            ranges = [entry for entry in page["ranges"] if not entry.get("leader_node_id")] if status == 200 else None
            for entry in ranges or []:
                old_cluster.call_admin("POST", f"/v1/ranges/{entry['range_id']}/recover", {"accept_data_loss": True, "skip_restore": True})
            return ranges == []

        wait_until(recover_ranges, 120, "recovery of all ranges")
        with old_cluster.connect("shop") as connection:
            connection.execute("INSERT INTO account VALUES (4, 'c', 0) ON CONFLICT DO NOTHING; UPDATE account SET balance = balance - 10 WHERE id = 1;"
                               "UPDATE account SET balance = balance + 10 WHERE email = 'c'")
            expected_rows = connection.execute("TABLE account ORDER BY id").fetchall()
        assert old_cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})[0] == 201
        old_cluster.kill_all()

        with Cluster("--backup-url", store) as new_cluster:
            exit_status = run_restore(new_cluster, store)[0]
            rows = new_cluster.connect("shop").execute("TABLE account ORDER BY id").fetchall()
            if rows != expected_rows:
                inconsistencies = new_cluster.call_admin("POST", "/v1/databases/shop/check-indexes")[1]["inconsistencies"]
                return f"`backup restore` exited with {exit_status} and returned {rows}, expected {expected_rows}; `db check` reports {inconsistencies}"


run_case(check)
