"""A setval that has failed takes no effect after a later nextval (docs/guarantees.md: sequence values are unique).

16 sessions repeat setval, each on its own sequence, until their query node loses its route to storage. Through the other query node, nextval
must then return no value twice, also once the route is back. With CONTROL=1, the partition does not end.
"""
import concurrent.futures
import time

from background_statement import execute_statement
from cluster import Cluster, IS_CONTROL, run_case
from helpers import wait_until_replicated
from partitioned_query_node import connect_when_ready, drop_packets, mark_connections, restart_in_group, restore_route_to_storage

SEQUENCE_COUNT = 16


def repeat_setval(connection, name):
    """Returns the SQLSTATE of the first error."""
    while (outcome := execute_statement(connection, f"SELECT setval('{name}', 100)")) == "SELECT 1":
        pass
    return outcome


def check():
    mark_connections()
    with Cluster() as cluster, concurrent.futures.ThreadPoolExecutor(SEQUENCE_COUNT) as pool:
        wait_until_replicated(cluster)
        cluster.create_database("shop")
        restart_in_group(cluster)
        app, importers = cluster.connect("shop", 1), [connect_when_ready(cluster) for _ in range(SEQUENCE_COUNT)]
        names = [f"id_seq{index}" for index in range(SEQUENCE_COUNT)]
        app.execute("; ".join(f"CREATE SEQUENCE {name}" for name in names))
        errors = pool.map(repeat_setval, importers, names)
        time.sleep(1)
        drop_packets(cluster, "dport")
        time.sleep(0.3)
        drop_packets(cluster, "sport")
        assert set(errors) == {"57P03"}
        query = "SELECT " + ", ".join(f"nextval('{name}')" for name in names)
        rows = [app.execute(query).fetchone() for _ in range(5)]
        if not IS_CONTROL:
            restore_route_to_storage()
        for _ in range(20):
            time.sleep(1.1)
            rows.append(app.execute(query).fetchone())
            if repeated := [values for values in zip(*rows, strict=True) if values[-1] in values[:-1]]:
                return f"after setval had failed with 57P03, {len(repeated)} sequences issued a value twice, such as {list(repeated[0])}"


run_case(check)
