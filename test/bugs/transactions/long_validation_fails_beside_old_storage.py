"""Beside storage nodes of 063643c6, a report statement and an idle block that has updated a row which it reads both commit.

Promise (docs/upgrades.md): a cluster serves while it changes its binary, and a rollback replaces the storage nodes first.
With CONTROL=1, the query node runs 063643c6 too.
"""
import os
import time

import psycopg
from cluster import BALTRADB, Cluster, IS_CONTROL, run_case, wait_until

PREVIOUS_BALTRADB = os.environ["BALTRADB_VERSION_5"]
# The 2 MB of rows make the commit two-phase.
REPORT = """DO $$ BEGIN
  FOR counted_kind IN 1..150 LOOP PERFORM count(*) FROM event WHERE kind = counted_kind; END LOOP;
  INSERT INTO summary SELECT repeat('x', 10000) FROM generate_series(1, 200);
END $$"""


def try_connect(cluster):
    try:
        return cluster.connect("shop")
    except psycopg.OperationalError:
        return None


def get_sqlstate(connection, statement):
    try:
        connection.execute(statement)
    except psycopg.Error as error:
        return error.sqlstate or str(error)
    return None


def check():
    with Cluster(binary=PREVIOUS_BALTRADB) as cluster:
        cluster.create_database("shop")
        node = cluster.get_nodes("query")[0]
        cluster.kill_node(node)
        cluster.restart_node(node, [PREVIOUS_BALTRADB if IS_CONTROL else BALTRADB, *node["command"][1:]])
        reporter, holder = wait_until(lambda: try_connect(cluster)), cluster.connect("shop")
        reporter.execute("CREATE TABLE summary (body text); CREATE TABLE event (id serial PRIMARY KEY, kind int)")
        reporter.execute("INSERT INTO event (kind) SELECT n % 50 FROM generate_series(1, 600000) n")
        failures = []
        for idle_seconds in (0, 31):
            holder.execute("BEGIN; UPDATE event SET kind = kind + 1 WHERE id = 1")
            time.sleep(idle_seconds)
            report_state, holder_state = get_sqlstate(reporter, REPORT), get_sqlstate(holder, "COMMIT")
            if report_state or holder_state:
                failures.append(f"after {idle_seconds} s of idling, the report got {report_state} and the block's COMMIT got {holder_state}")
            if holder.closed:
                holder = cluster.connect("shop")
        return "; ".join(failures)


run_case(check)
