"""A query node stays within --memory while one database parses large jsonb values beside a neighbor (docs/guarantees.md).

The value is an array of 6.6 MB. The neighbor hashes 5 MB, which fits its own limit. Statements may be refused.

CONTROL=1 parses values of 66 kB.
"""
import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

from cluster import IS_CONTROL, Cluster, run_case
from node_memory import MemoryMonitor, describe_excess

ELEMENT_COUNT = 33_000 if IS_CONTROL else 3_300_000
STATEMENTS = {
    "neighbor": "SELECT length(sha512(repeat('a', 5000000)::bytea))",
    "runaway": f"SELECT jsonb_array_length(('[' || repeat('1,', {ELEMENT_COUNT}) || '1]')::jsonb)"}


def repeat_statement(cluster, name):
    deadline = time.monotonic() + 12
    with cluster.connect(name) as connection:
        while time.monotonic() < deadline:
            with contextlib.suppress(psycopg.OperationalError):
                connection.execute(STATEMENTS[name])
            time.sleep(0.01)


def check():
    with Cluster("--query-nodes", "1", "--node-memory", "256MiB") as cluster:
        monitor = MemoryMonitor(cluster)
        for name in STATEMENTS:
            cluster.create_database(name)
        with ThreadPoolExecutor(2) as executor:
            list(executor.map(lambda name: repeat_statement(cluster, name), STATEMENTS))
        return describe_excess(cluster, monitor, 256)


run_case(check)
