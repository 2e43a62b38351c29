"""Promise: a database whose steady load is well below its budget is not throttled, and a price follows the work.

One client counts the rows of a table once a second. The budget is set to three times the measured cost of that load, with
a burst of nine scans. The leadership then moves to another node, whose cache of scanned rows is empty. The control leaves the leader.
"""
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case

ROW_COUNT, QUERY = 60_000, "SELECT count(*) FROM item WHERE quantity = 99"


def get_request_units(cluster):
    time.sleep(0.6)
    return cluster.call_admin("GET", "/v1/databases/shop")[1]["usage"]["request_units"]


def run_scans(connection, scan_count):
    """Returns the outcome of each scan."""
    outcomes = []
    for _ in range(scan_count):
        try:
            connection.execute(QUERY)
            outcomes.append("ok")
        except psycopg.Error as error:
            outcomes.append(error.sqlstate)
        time.sleep(1)
    return outcomes


def measure_scan_cost(cluster, connection):
    start_units = get_request_units(cluster)
    connection.execute(QUERY)
    return get_request_units(cluster) - start_units


def check():
    # These flags prevent automatic changes of the leader.
    with Cluster("--query-nodes", "1", "--hot-ru-per-second", "1000000", "--ranges-per-node=-1") as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute("CREATE TABLE item (id int PRIMARY KEY, quantity int, description text)")
        for start in range(0, ROW_COUNT, 2000):
            connection.execute(f"INSERT INTO item SELECT id, id % 10, repeat(md5(id::text), 30) FROM generate_series({start}, {start + 1999}) id")
        run_scans(connection, 4)
        scan_costs = [measure_scan_cost(cluster, connection) for _ in range(5)]
        print("costs of single scans:", scan_costs)
        scan_cost = sorted(scan_costs)[2]
        budget = {"ru_per_second": 3 * scan_cost, "burst_ru": 9 * scan_cost}
        assert cluster.call_admin("PATCH", "/v1/databases/shop", {"budget": budget})[0] == 200
        time.sleep(2)
        before = run_scans(connection, 3)
        print(f"a scan costs {scan_cost} RU; budget {budget}; before: {before}")
        assert set(before) == {"ok"}
        start_units = get_request_units(cluster)
        if not IS_CONTROL:
            home = cluster.call_admin("GET", "/v1/databases/shop/ranges")[1]["ranges"][0]
            follower = next(node_id for node_id in home["replica_node_ids"] if node_id != home["leader_node_id"])
            assert cluster.call_admin("POST", "/v1/databases/shop/transfer-leadership", {"node_id": follower})[0] == 204
            time.sleep(1)
        after = run_scans(connection, 10)
        print(f"after: {after}; {get_request_units(cluster) - start_units} RU")
        if "53400" in after:
            return f"at a third of its budget, {after.count('53400')} of {len(after)} scans got 53400 after a leadership transfer"


run_case(check)
