"""A `range recover` of a database's last range while its home range has no majority, followed by `backup restore`."""
import contextlib
import os

from backup_helpers import get_backup_metrics, run_restore, wait_for_upload
from cluster import Cluster, IS_CONTROL, wait_until
from operator_steps import wait_until_replicated

ROWS_QUERY = "SELECT count(*), max(id) FROM item"


def check_restore_after_recovery(restarts_survivor, gap_timeout):
    """Returns a violation or None. The last snapshot waits for up to gap_timeout seconds for a new base image."""
    with Cluster("--query-nodes", "1", "--max-range-bytes", "256KiB", "--placement-interval", "200ms") as old_cluster:
        store = os.path.join(old_cluster.directory, "backup")
        old_cluster.create_database("shop")

        def list_database_ranges():
            status, body = old_cluster.call_admin("GET", "/v1/databases/shop/ranges")
            return body["ranges"] if status == 200 else []

        def create_snapshot():
            status, body = old_cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})
            return body["id"] if status == 201 else None

        with old_cluster.connect("shop") as connection:
            connection.execute("CREATE TABLE item (id int PRIMARY KEY, body text)")
            connection.execute("INSERT INTO item SELECT i, repeat(md5(i::text), 40) FROM generate_series(1, 250) i")
        wait_until(lambda: len(list_database_ranges()) > 1, 60, "split of the database")
        wait_until_replicated(old_cluster)
        wait_for_upload(old_cluster)
        survivor, returning_node, lost_node = old_cluster.get_nodes("storage")
        if not IS_CONTROL:
            old_cluster.kill_node(survivor)
        old_cluster.connect("shop").execute("INSERT INTO item VALUES (1000, 'lost')")
        wait_until(create_snapshot, 60, "snapshot before the recovery")
        last_range_id = wait_until(list_database_ranges, 60, "list of ranges")[-1]["range_id"]
        old_cluster.kill_node(returning_node)
        old_cluster.kill_node(lost_node)
        if not IS_CONTROL:
            old_cluster.restart_node(survivor)
        wait_until(lambda: old_cluster.call_admin("POST", f"/v1/ranges/{last_range_id}/recover", {"accept_data_loss": True})[0] == 200,
                   120, "recovery of the last range")
        if restarts_survivor:
            old_cluster.kill_node(survivor)
            old_cluster.restart_node(survivor)
        old_cluster.restart_node(returning_node)

        def has_closed_gap():
            with contextlib.suppress(OSError):
                return any(get_backup_metrics(old_cluster, "gaps_total", [survivor, returning_node]))

        first_snapshot_id = wait_until(create_snapshot, 60, "snapshot after the return of the home range")
        with contextlib.suppress(TimeoutError):
            wait_until(has_closed_gap, gap_timeout)
        expected_rows = old_cluster.connect("shop").execute(ROWS_QUERY).fetchall()
        old_cluster.create_database("copy", source={"database": "shop", "snapshot_id": first_snapshot_id})
        if (rows := old_cluster.connect("copy").execute(ROWS_QUERY).fetchall()) != expected_rows:
            return f"the first snapshot after the recovery has {rows}, expected {expected_rows}"
        wait_until(create_snapshot, 60, "last snapshot")
        old_cluster.kill_all()

        with Cluster("--query-nodes", "1", "--backup-url", store) as new_cluster:
            exit_status = run_restore(new_cluster, store)[0]
            rows = new_cluster.connect("shop").execute(ROWS_QUERY).fetchall()
            if rows != expected_rows:
                return f"`backup restore` exited with {exit_status} and returned {rows}, expected {expected_rows}"
