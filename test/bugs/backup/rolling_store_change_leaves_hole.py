"""Promise: a cluster that gets another store uploads each database, and `backup restore` returns it with all commits but those of the last 10 s.

A rolling restart changes --backup-url during the slow copy of `backup set-store`, while the leadership moves between restarted nodes and the last one
during large uploads. The cluster is lost 20 s after its last commit. CONTROL=1 lets the copy finish before the large commit.
"""
import os
import time

from backup_helpers import Minio, get_backup_metrics, run_restore, wait_for_upload
from cluster import BALTRADB, BASE_PORT, Cluster, IS_CONTROL, run_case
from helpers import get_leader, replace_flag, stop_node
from link_limiter import LinkLimiter


def hold_leadership(cluster, node, duration):
    """Placement moves leaderships during a rolling restart. This undoes its moves for duration seconds, unless node is degraded."""
    deadline = time.monotonic() + duration
    while time.monotonic() < deadline:
        cluster.call_admin("POST", "/v1/databases/shop/transfer-leadership", {"node_id": node["node_id"]})
        time.sleep(0.1)


def wait_for_upload_progress(cluster, node, link, size, timeout):
    """Holds the leadership until link has forwarded size bytes in total. The timeout is no error, since node may refuse to upload."""
    deadline = time.monotonic() + timeout
    while link.forwarded_bytes <= size and time.monotonic() < deadline:
        hold_leadership(cluster, node, 0.2)


def check():
    with Minio(BASE_PORT + 95) as minio, LinkLimiter(BASE_PORT + 96, minio.port) as former_link, LinkLimiter(BASE_PORT + 97, minio.port) as new_link:
        former_url, new_url = minio.get_url(former_link.port) + "&prefix=former/", minio.get_url(new_link.port) + "&prefix=new/"
        with Cluster("--query-nodes", "1", "--backup-url", former_url) as cluster:
            def change_store(node):
                stop_node(cluster, node)
                node["command"] = replace_flag(node["command"], "--backup-url", new_url)
                cluster.restart_node(node)
                time.sleep(6)

            cluster.create_database("shop")
            connection = cluster.connect("shop")
            connection.execute("CREATE TABLE item (id int PRIMARY KEY, content bytea)")
            for index in range(6):
                connection.execute("INSERT INTO item VALUES (%s, %b)", [index, os.urandom(1_000_000)])
            wait_for_upload(cluster)
            last_node = get_leader(cluster, "shop")
            restarted_nodes = [node for node in cluster.get_nodes("storage") if node is not last_node]
            new_link.bytes_per_second = 2e5
            assert cluster.call_admin("PATCH", "/v1/backup/store", {"url": new_url})[0] == 200
            for node in restarted_nodes:
                change_store(node)
            hold_leadership(cluster, last_node, 6)
            connection.execute("INSERT INTO item VALUES (99)")
            hold_leadership(cluster, last_node, 6)
            former_link.bytes_per_second = new_link.bytes_per_second = 2e5
            start_size = new_link.forwarded_bytes
            wait_for_upload_progress(cluster, restarted_nodes[0], new_link, start_size + 200_000, 30)
            if IS_CONTROL:
                new_link.bytes_per_second = float("inf")
                hold_leadership(cluster, restarted_nodes[0], 3)
            hold_leadership(cluster, last_node, 1)
            start_size = former_link.forwarded_bytes
            connection.execute("INSERT INTO item VALUES (100, %b)", [os.urandom(2_500_000)])
            wait_for_upload_progress(cluster, last_node, former_link, start_size + 200_000, 30)
            new_link.bytes_per_second = float("inf")
            hold_leadership(cluster, last_node, 3)
            former_link.bytes_per_second = 1e6
            # The last node restarts after it has recorded the commit, and before it has written another image to the former store.
            wait_for_upload_progress(cluster, last_node, former_link, start_size + 3_000_000, 60)
            for node in [last_node, *cluster.get_nodes("query")]:
                change_store(node)
            if os.environ.get("STAYS_IDLE") != "1":
                cluster.connect("shop").execute("INSERT INTO item VALUES (101)")
            time.sleep(20)
            print({name: get_backup_metrics(cluster, name) for name in ("lag_seconds", "pending_databases", "gaps_total")})
            expected_ids = cluster.connect("shop").execute("SELECT id FROM item ORDER BY id").fetchall()
        with Cluster("--query-nodes", "1", binary=BALTRADB) as cluster:
            exit_status, report, _ = run_restore(cluster, new_url)
            print(exit_status, report)
            if exit_status:
                return f"`backup restore` exited with {exit_status}: {report.get('failures')}"
            if (ids := cluster.connect("shop").execute("SELECT id FROM item ORDER BY id").fetchall()) != expected_ids:
                return f"`backup restore` exited with 0, and lacks the rows {sorted(set(expected_ids) - set(ids))}"


run_case(check)
