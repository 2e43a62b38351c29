"""The current row of an idle cursor does not retain the large value that a function has cut it from (docs/architecture.md, Admission).

A VOLATILE function builds a report of 8 MB and returns its first line. 120 connections each fetch one row, and the query node stays
within its --memory. Any statement may be refused. The control returns the MD5 hash of the line, which is a new value.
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
