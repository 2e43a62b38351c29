"""A block that is open during `range recover --skip-restore` of a range other than home does not mix the states before and after it.

See docs/operations.md, Recover lost ranges. CONTROL=1 keeps the survivor running, so no commit is lost.
"""
import time

import psycopg

from cluster import IS_CONTROL, run_case
from operator_steps import recover_unavailable_ranges
from split_database_steps import create_scattered_database, find_nodes, make_cluster, start_suitable_cluster

QUERY = "SELECT count(*) FROM item WHERE body = 'changed'"


def finish_block(connection, *statements):
    """Returns the result of QUERY if the block commits, and otherwise None."""
    try:
        row_count = connection.execute(QUERY).fetchone()[0]
        for statement in (*statements, "COMMIT"):
            connection.execute(statement)
        return row_count
    except psycopg.OperationalError as error:
        print("the block got", error.sqlstate)
        return None


def check():
    with start_suitable_cluster(make_cluster, create_scattered_database) as (cluster, (lost_ids, replica_ids)):
        survivor, = find_nodes(cluster, set(replica_ids) - set(lost_ids))
        operator_uri = cluster.call_admin("POST", "/v1/databases/shop/operator-login")[1]["connection_uri"]
        if not IS_CONTROL:
            cluster.kill_node(survivor)
        cluster.connect("shop").execute("UPDATE item SET body = 'changed' WHERE id % 100 = 0")
        app, operator = cluster.connect("shop"), psycopg.connect(operator_uri, autocommit=True)
        for connection, begin in ((app, "BEGIN"), (operator, "BEGIN READ ONLY")):
            connection.execute(begin)
            assert connection.execute(QUERY).fetchone()[0] == 60
        for node in find_nodes(cluster, lost_ids):
            cluster.kill_node(node)
        if not IS_CONTROL:
            cluster.restart_node(survivor)
        time.sleep(8)
        recover_unavailable_ranges(cluster, skips_restore=True)
        row_counts = {"the operator's READ ONLY block": finish_block(operator)}
        assert cluster.call_admin("PATCH", "/v1/databases/shop", {"suspended": False})[0] == 200
        row_counts["the app's writing block"] = finish_block(app, "INSERT INTO item VALUES (0, 'derived from 60 rows')")
        return "; ".join(f"{name} counted 60 and then {count} rows, and committed" for name, count in row_counts.items() if count not in (60, None))


run_case(check)
