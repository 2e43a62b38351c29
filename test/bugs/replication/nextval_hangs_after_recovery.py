"""Promise: a statement ends with a result or an error.

`range recover` loses the record of a new sequence outside the home range, whose catalog keeps the sequence. nextval must end before its
statement_timeout. CONTROL=1 keeps the survivor running, so no commit is lost.
"""

import psycopg

from cluster import Cluster, IS_CONTROL, run_case, wait_until
from helpers import list_ranges
from operator_steps import wait_until_replicated


def check():
    with Cluster("--query-nodes", "1", "--max-range-bytes", "256KiB", "--placement-interval", "200ms") as cluster:
        cluster.create_database("shop")
        cluster.connect("shop").execute("CREATE TABLE item AS SELECT i, repeat(md5(i::text), 40) FROM generate_series(1, 250) i")
        wait_until(lambda: len(list_ranges(cluster, "shop")) > 1, 60, "split of the database")
        wait_until_replicated(cluster)
        assert cluster.call_admin("POST", "/v1/check-consistency")[0] == 200
        survivor, returning_node, lost_node = cluster.get_nodes("storage")
        if not IS_CONTROL:
            cluster.kill_node(survivor)
        cluster.connect("shop").execute("CREATE SEQUENCE number")
        path = f"/v1/ranges/{list_ranges(cluster, 'shop')[-1]['range_id']}/recover"
        cluster.kill_node(returning_node)
        cluster.kill_node(lost_node)
        if not IS_CONTROL:
            cluster.restart_node(survivor)
        wait_until(lambda: cluster.call_admin("POST", path, {"accept_data_loss": True})[0] == 200, 120, "recovery of the last range")
        cluster.restart_node(returning_node)
        connection = cluster.connect("shop", options="-c statement_timeout=20s")
        connection.execute("SELECT count(*) FROM item")
        try:
            connection.execute("SELECT nextval('number')")
        except psycopg.errors.QueryCanceled:
            return "nextval ran until its statement_timeout of 20 s"
        except psycopg.Error as error:
            print(error.sqlstate, error)


run_case(check)
