"""Promise: `backup restore` returns a prefix of a database's commits, also after a `range recover`.

The survivor of the recovery lacks commits that the backup store has. Later commits get the same versions again, so
`backup restore` returns the discarded commits in their place. CONTROL=1 leaves out the commits that the survivor lacks.
"""
import os
import subprocess
import time

from cluster import BALTRADB, Cluster, IS_CONTROL, run_case
from operator_steps import recover_unavailable_ranges, stop_node, wait_until_live, wait_until_replicated

SURVIVOR_LAG = 15
SELECT_ROWS = "SELECT id, origin FROM item ORDER BY id"


def wait_for_upload(cluster, query_index=0):
    """A snapshot is acknowledged once the backup store has every earlier commit."""
    status, body = cluster.call_admin("POST", "/v1/databases/shop/snapshots", {}, query_index)
    if status != 201:
        raise RuntimeError(f"creating a snapshot: {status} {body}")


def check():
    with Cluster("--ranges-per-node=-1") as cluster:
        wait_until_replicated(cluster)
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute("CREATE TABLE item (id int PRIMARY KEY, origin text); INSERT INTO item VALUES (1, 'before')")
        wait_for_upload(cluster)
        time.sleep(1)
        *lost_nodes, survivor = cluster.get_nodes("storage")
        stop_node(cluster, survivor)
        if not IS_CONTROL:
            for index in range(SURVIVOR_LAG):
                connection.execute("INSERT INTO item VALUES (%s, 'discarded')", (100 + index,))
                time.sleep(1)
            wait_for_upload(cluster)
        for node in lost_nodes:
            cluster.kill_node(node)
        cluster.restart_node(survivor)
        wait_until_live(cluster, survivor)
        recover_unavailable_ranges(cluster, skips_restore=True)
        # The second query node has cached nothing about the database.
        connection = cluster.connect("shop", 1)
        for index in range(3):
            connection.execute("INSERT INTO item VALUES (%s, 'after recovery')", (200 + index,))
        wait_for_upload(cluster, 1)
        expected_rows = connection.execute(SELECT_ROWS).fetchall()
        cluster.kill_all()
        backup_url = os.path.join(cluster.directory, "backup")
        with Cluster("--backup-url", backup_url) as new_cluster:
            command = [BALTRADB, "backup", "restore", "--backup-url", backup_url, "--data-dir", new_cluster.directory, "--skip-snapshots"]
            result = subprocess.run(command, capture_output=True, text=True, timeout=60)
            if result.returncode != 0:
                return f"backup restore exited with {result.returncode}: {result.stderr.strip()}"
            restored_rows = new_cluster.connect("shop").execute(SELECT_ROWS).fetchall()
        if restored_rows != expected_rows:
            missing_rows = [row for row in expected_rows if row not in restored_rows]
            extra_count = len([row for row in restored_rows if row not in expected_rows])
            return f"backup restore succeeded, but lacks the uploaded rows {missing_rows} and has {extra_count} rows that the recovery had discarded"


run_case(check)
