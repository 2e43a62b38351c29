"""Steps of the cases in which `range recover` loses two nodes."""
import json
import os
import subprocess
import time

import psycopg

from cluster import BALTRADB, Cluster, IS_CONTROL, wait_until
from helpers import find_node, list_ranges, wait_until_replicated
from recovery_plan_steps import wait_until_restorable
from split_database_steps import start_suitable_cluster

ROW_COUNT, UPDATED_ROW_COUNT = 4000, 40


def run_command(cluster, *arguments):
    result = subprocess.run([BALTRADB, *arguments, "--data-dir", cluster.directory], capture_output=True, text=True, timeout=90)
    print(*arguments, result.returncode, result.stdout, result.stderr, flush=True)
    return result


def count_rows(cluster, name):
    try:
        return cluster.connect(name).execute("SELECT count(*) FROM item").fetchone()[0]
    except psycopg.OperationalError:
        return None


def find_independent_range(cluster):
    """Returns the ID of a range with rows that has a node outside the home range, and the home range's node IDs, the shared ones first."""
    home, *others = list_ranges(cluster, "shop")
    for other in others:
        shared_ids = set(home["replica_node_ids"]) & set(other["replica_node_ids"])
        if len(shared_ids) < 3 and len(other["replica_node_ids"]) == len(home["replica_node_ids"]) == 3 and other["size_bytes"] > 150_000:
            return other["range_id"], sorted(home["replica_node_ids"], key=lambda node_id: node_id not in shared_ids)


def query_as_operator(cluster, name, query):
    uri = cluster.call_admin("POST", f"/v1/databases/{name}/operator-login")[1]["connection_uri"]
    with psycopg.connect(uri, autocommit=True) as connection:
        return connection.execute(query).fetchone()[0]


def create_independent_range(cluster):
    wait_until_replicated(cluster, 2)
    cluster.create_database("shop")
    connection = cluster.connect("shop")
    connection.execute(f"""
        CREATE TABLE item (id int PRIMARY KEY, is_paid boolean, body text);
        INSERT INTO item SELECT id, false, (SELECT string_agg(md5(id || '.' || part), '') FROM generate_series(1, 30) part)
        FROM generate_series(1, {ROW_COUNT}) id""")
    wait_until(lambda: len(list_ranges(cluster, "shop")) >= 8, 60, "splits")
    time.sleep(15)
    placement = find_independent_range(cluster)
    return placement and (connection, *placement)


def check_rows_outside_home(loses_home):
    """Loses commits of a split database that only its other ranges have. Home keeps an outdated replica, or none if loses_home."""
    # Without the ranges of slots, the balance has to move parts of the database.
    flags = "--query-nodes", "1", "--storage-nodes", "5", "--node-memory", "512MiB", "--max-range-bytes", "512KiB", "--ranges-per-node=-1"
    with start_suitable_cluster(lambda: Cluster(*flags), create_independent_range) as (cluster, (connection, range_id, home_node_ids)):
        survivor, *lost_nodes = [find_node(cluster, node_id) for node_id in home_node_ids]
        if not IS_CONTROL:
            cluster.kill_node(survivor)
        connection.execute("UPDATE item SET body = 'saved' WHERE id = 1")
        wait_until_restorable(cluster)
        store = os.path.join(cluster.directory, "backup")
        # Nothing is uploaded without the store.
        os.rename(store, store + ".away")
        for row_id in range(1, ROW_COUNT, ROW_COUNT // UPDATED_ROW_COUNT):
            connection.execute("UPDATE item SET is_paid = true WHERE id = %s", [row_id])
        time.sleep(0.3)
        for node in lost_nodes:
            cluster.kill_node(node)
        os.rename(store + ".away", store)
        if not IS_CONTROL and not loses_home:
            cluster.restart_node(survivor)
        time.sleep(5)
        if not loses_home:
            wait_until(lambda: any(listed["range_id"] == range_id and listed["leader_node_id"] for listed in list_ranges(cluster)), 30, f"a leader of range {range_id}")
        result = subprocess.run([BALTRADB, "range", "recover", "--accept-data-loss", "--json", "--data-dir", cluster.directory],
                                capture_output=True, text=True, timeout=120, check=True)
        report = next(database for database in json.loads(result.stdout)["databases"] if database["name"] == "shop")
        counts = {name: query_as_operator(cluster, name, "SELECT count(*) FROM item WHERE is_paid") for name in ("shop", report.get("copy_name")) if name}
        print(report, counts)
        if not any(counts.values()):
            return f"none of {UPDATED_ROW_COUNT} acknowledged updates is in the database or in a copy, although range {range_id} has a replica; report: {report}"
