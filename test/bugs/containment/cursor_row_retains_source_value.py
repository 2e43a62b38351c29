"""The current row of an idle cursor retains the large value that one of its columns is a substring of, outside the memory accounts.

A VOLATILE function builds a report of 8 MB and returns its first line. 120 connections each open a cursor over it, and fetch one row.
Each cursor is charged for the line, and retains the report, so a 512 MiB query node passes its --memory while they idle.
The control returns the MD5 hash of the line, which is a new value. Any statement may be refused.

Promise: docs/architecture.md "Admission": a query's largest intermediate value, and what a session keeps, are charged.
Cause: execution.chargeResult (internal/sql/exec/expression.go) charges the length of a function's result, and the routine's own charge
for the source ends when it returns (internal/sql/plpgsql/return.go does not clone the result). No memo is involved, so a fix of
memoized_result_retains_source_value in call_memo.go does not cover this.
"""
import collections

import psycopg

from cluster import Cluster, IS_CONTROL, run_case
from node_memory import MemoryMonitor, describe_excess

MEMORY_MIB, CONNECTION_COUNT, REPORT_SIZE = 512, 120, 8_000_000


def check():
    with Cluster("--query-nodes", "1", "--node-memory", f"{MEMORY_MIB}MiB") as cluster:
        monitor, readers, outcomes = MemoryMonitor(cluster), [], collections.Counter()
        cluster.create_database("shop")
        first_line = f"split_part('Report ' || n || E'\\n' || repeat('x', {REPORT_SIZE}), E'\\n', 1)"
        cluster.connect("shop").execute(f"""CREATE FUNCTION get_report_title(n int) RETURNS text LANGUAGE plpgsql AS
                                            $$ BEGIN RETURN {f"md5({first_line})" if IS_CONTROL else first_line}; END $$""")
        while len(readers) < CONNECTION_COUNT and monitor.get_peak_mib("query") < 1.5 * MEMORY_MIB:
            readers.append(cluster.connect("shop"))
            try:
                readers[-1].execute("BEGIN; DECLARE titles CURSOR FOR SELECT get_report_title(n) FROM generate_series(1, 10) n; FETCH 1 FROM titles")
                outcomes["ok"] += 1
            except psycopg.Error as error:
                outcomes[error.sqlstate] += 1
        print("cursors:", dict(outcomes))
        return describe_excess(cluster, monitor, MEMORY_MIB)


run_case(check)
