"""Promise: a failed statement returns its query memory, and a neighbor within its limits is not refused.

A WITH HOLD cursor, or a PL/pgSQL cursor, whose rows exceed the database's query memory fails with 53200. If the refusal
comes while a value's buffer grows, the rows so far stay charged to the database and to the node until the node restarts.
Four databases do that once each, disconnect and are deleted. A neighbor then gets 53000 for a value of 60 MB.
A timeout that the watchdog enforces leaks in the same way. In the control, the last row is refused before its buffer grows.
"""
import time
import urllib.request

import psycopg

from cluster import Cluster, IS_CONTROL, run_case

LAST_TEXT = "repeat('x', 24000000 + g)" if IS_CONTROL else """ROW(ROW(ROW(repeat('"', 3000000 + g))))::text"""
QUERY = f"SELECT CASE WHEN g <= 120 THEN repeat('x', 1000000 + g) ELSE {LAST_TEXT} END FROM generate_series(1, 121) g"
STATEMENTS = [f"DECLARE report CURSOR WITH HOLD FOR {QUERY}", f"DO $$ DECLARE report CURSOR FOR {QUERY}; BEGIN OPEN report; END $$"]
ORDINARY_QUERY = "SELECT octet_length(repeat('x', 60000000))"


def get_sqlstate(cluster, name, statement):
    with cluster.connect(name) as connection:
        try:
            connection.execute(statement)
            return "00000"
        except psycopg.Error as error:
            return error.sqlstate


def get_charged_mib(cluster):
    time.sleep(0.5)
    with urllib.request.urlopen(cluster.get_nodes("query")[0]["metrics_url"]) as response:
        return next(float(line.split()[1]) for line in response if line.startswith(b"baltradb_sql_memory_bytes ")) / (1 << 20)


def check():
    with Cluster("--query-nodes", "1") as cluster:
        cluster.create_database("neighbor")
        if (sqlstate := get_sqlstate(cluster, "neighbor", ORDINARY_QUERY)) != "00000":
            raise RuntimeError(f"the neighbor's query fails with {sqlstate} on an idle node")
        violations = []
        for index in range(4):
            name = f"shop_{index}"
            cluster.create_database(name, budget={})
            cursor_sqlstate = get_sqlstate(cluster, name, STATEMENTS[index % 2])
            charged_mib, sqlstate = get_charged_mib(cluster), get_sqlstate(cluster, name, ORDINARY_QUERY)
            print(f"{name}: cursor {cursor_sqlstate}; {charged_mib:.0f} MiB charged without a connection; ordinary query {sqlstate}")
            if sqlstate in ("53200", "53000") and not violations:
                violations.append(f"after the failed cursor, the database's ordinary query gets {sqlstate} on a new connection")
            cluster.call_admin("DELETE", f"/v1/databases/{name}")
        charged_mib, sqlstate = get_charged_mib(cluster), get_sqlstate(cluster, "neighbor", ORDINARY_QUERY)
        if sqlstate != "00000":
            violations.append(f"after the four databases were deleted, {charged_mib:.0f} MiB stay charged and a neighbor gets {sqlstate}")
        return "; ".join(violations)


run_case(check)
