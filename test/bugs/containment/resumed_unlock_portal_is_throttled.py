"""Over the budget, an advisory unlock that is fetched one row at a time succeeds.

The client sends Execute with a row limit of 1 until the portal is complete, as JDBC does with setFetchSize(1). The control has no row limit.
"""
import contextlib

import psycopg
from cluster import IS_CONTROL, Cluster, run_case
from wire import SYNC, WireConnection, encode_bind, encode_execute, encode_parse, find_error


def check():
    with Cluster() as cluster:
        cluster.create_database("shop", {"ru_per_second": 100, "burst_ru": 5000})
        holder, runaway = WireConnection(cluster.get_url("shop")), cluster.connect("shop")
        holder.run_query("SELECT pg_advisory_lock(1)")
        for _ in range(3):
            with contextlib.suppress(psycopg.errors.ConfigurationLimitExceeded):
                runaway.execute("SELECT count(*) FROM generate_series(1, 100000000)")
        executions = [encode_execute()] if IS_CONTROL else [encode_execute("", 1)] * 2
        holder.send(encode_parse("SELECT pg_advisory_unlock(1)"), encode_bind(), *executions, SYNC)
        error = find_error(holder.read_until())
    return f"the unlock failed: {error}" if error else None


run_case(check)
