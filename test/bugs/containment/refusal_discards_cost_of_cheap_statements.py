"""While a database's expensive statements are refused, its cheap statements on the same connections are charged.

Each connection alternates between a statement of about 40 RU and a runaway that gets 53400. The control sends the runaway on another connection.
"""
import collections
import threading
import time


from cluster import Cluster, IS_CONTROL, LARGE_BUDGET, run_case
from statement_steps import run_statement

BUDGET = {"ru_per_second": 1000, "burst_ru": 10_000, "max_ru_per_second": 3000, "autoscale_ru_per_day": 500_000_000}
CHEAP_TEXT = "SELECT (SELECT count(*) FROM generate_series(1, day_count)) FROM report WHERE id = 1"
RUNAWAY_TEXT = "SELECT sum(n) FROM generate_series(1, 1000000000) n"
CALIBRATION_COUNT, CONNECTION_COUNT, DURATION_SECONDS = 200, 4, 8


def get_request_units(cluster):
    time.sleep(0.5)
    return cluster.call_admin("GET", "/v1/databases/shop")[1]["usage"]["request_units"]


def check():
    with Cluster("--query-nodes", "1") as cluster:
        cluster.create_database("shop", LARGE_BUDGET)
        connections = [cluster.connect("shop") for _ in range(CONNECTION_COUNT)]
        runaway_connections = [cluster.connect("shop") for _ in connections] if IS_CONTROL else connections
        connections[0].execute("CREATE TABLE report (id int PRIMARY KEY, day_count int); INSERT INTO report VALUES (1, 24000)")
        start_units = get_request_units(cluster)
        for _ in range(CALIBRATION_COUNT):
            connections[0].execute(CHEAP_TEXT)
        price = (get_request_units(cluster) - start_units) / CALIBRATION_COUNT
        assert cluster.call_admin("PATCH", "/v1/databases/shop", {"budget": BUDGET})[0] == 200
        for _ in range(3):
            run_statement(runaway_connections[0], RUNAWAY_TEXT)
        start_units, outcomes, deadline = get_request_units(cluster), collections.Counter(), time.monotonic() + DURATION_SECONDS

        def repeat_statements(connection, runaway_connection):
            while time.monotonic() < deadline:
                outcomes["cheap", run_statement(connection, CHEAP_TEXT)] += 1
                outcomes["runaway", run_statement(runaway_connection, RUNAWAY_TEXT)] += 1

        threads = [threading.Thread(target=repeat_statements, args=pair) for pair in zip(connections, runaway_connections)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        charged_units, served_units = get_request_units(cluster) - start_units, price * outcomes["cheap", "ok"]
        print(f"price {price:.0f} RU; {dict(outcomes)}; cheap statements worth {served_units:.0f} RU, charged {charged_units:.0f} RU in all")
        if served_units > 2 * charged_units:
            return (f"cheap statements worth {served_units:.0f} RU succeeded in {DURATION_SECONDS} s with max_ru_per_second "
                    f"{BUDGET['max_ru_per_second']}, and the database was charged {charged_units:.0f} RU")
        return None


run_case(check)
