"""Promise: an autocommit statement other than COPY gets no 40001.

The client sends Execute and Flush, reads the result, and sends Sync at most 50 ms later. Another connection inserts a row that
the UPDATE would have matched in between. With CONTROL=1, Sync follows Execute without a Flush.
"""
from psycopg import pq

from background_statement import BackgroundStatement
from cluster import Cluster, IS_CONTROL, run_case


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        client, other = cluster.connect("shop", 0), cluster.connect("shop", 1)
        other.execute("CREATE TABLE job (id int PRIMARY KEY, state int, attempt_count int); INSERT INTO job VALUES (1, 0, 0)")
        wire = client.pgconn
        wire.enter_pipeline_mode()
        wire.send_query_params(b"UPDATE job SET attempt_count = attempt_count + 1 WHERE state = 0", None)
        wire.pipeline_sync() if IS_CONTROL else wire.send_flush_request()
        wire.flush()
        results = [wire.get_result()]
        wire.get_result()
        BackgroundStatement(other, "INSERT INTO job VALUES (2, 0, 0)").wait_for_outcome(0.05)
        if not IS_CONTROL:
            wire.pipeline_sync()
            wire.flush()
        results.append(wire.get_result())
        if sqlstates := [code.decode() for result in results if (code := result.error_field(pq.DiagnosticField.SQLSTATE))]:
            return f"the statement returned {results[0].command_status}, and Sync then failed with {sqlstates}"


run_case(check)
