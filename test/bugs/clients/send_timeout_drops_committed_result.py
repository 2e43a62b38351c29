"""A small idle_in_transaction_session_timeout does not close the autocommit connections of prompt readers (docs/sql.md, Limits).

Sixteen clients run autocommit UPDATEs over TLS with a timeout of 1 ms, beside busy processors, and block in the read of each result.
CONTROL=1 keeps the default timeout.
"""
import multiprocessing
import os
import time

import psycopg

from certificate import create_certificate
from cluster import IS_CONTROL, Cluster, run_case, wait_until

CLIENT_COUNT, DURATION = 16, 25


def run_client(url, row_id, end_time):
    """Returns the number of acknowledged updates, and the messages of the errors without an SQLSTATE."""
    acknowledged_count, messages = 0, []
    while time.time() < end_time and not messages:
        with psycopg.connect(url, autocommit=True, sslmode="require", prepare_threshold=None) as connection:
            try:
                if not IS_CONTROL:
                    connection.execute("SET idle_in_transaction_session_timeout = 1")
                while time.time() < end_time:
                    connection.execute(f"UPDATE counters SET value = value + 1 WHERE id = {row_id}")
                    acknowledged_count += 1
            except psycopg.Error as error:
                if error.sqlstate is None:
                    messages.append(str(error).splitlines()[0])
    return acknowledged_count, messages


def consume_processor(end_time):
    while time.time() < end_time:
        pass


def accepts_tls(url):
    try:
        psycopg.connect(url, sslmode="require").close()
        return True
    except psycopg.OperationalError:
        return False


def check():
    with Cluster("--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        with cluster.connect("shop") as connection:
            connection.execute(f"CREATE TABLE counters (id int PRIMARY KEY, value int); INSERT INTO counters SELECT generate_series(1, {CLIENT_COUNT}), 0")
        certificate_path, node, url = os.path.join(cluster.directory, "tls.pem"), cluster.get_nodes("query")[0], cluster.get_url("shop")
        key_path = create_certificate(certificate_path)
        cluster.kill_node(node)
        cluster.restart_node(node, node["command"] + ["--tls-cert-file", certificate_path, "--tls-key-file", key_path])
        wait_until(lambda: accepts_tls(url), description="a TLS login")
        end_time, processor_count = time.time() + DURATION, len(os.sched_getaffinity(0))
        with multiprocessing.Pool(CLIENT_COUNT + processor_count) as pool:
            pool.map_async(consume_processor, [end_time] * processor_count, chunksize=1)
            results = pool.starmap(run_client, [(url, row_id, end_time) for row_id in range(1, CLIENT_COUNT + 1)], chunksize=1)
        with cluster.connect("shop") as connection:
            stored_count = connection.execute("SELECT sum(value) FROM counters").fetchone()[0]
    acknowledged_count, messages = sum(result[0] for result in results), [message for result in results for message in result[1]]
    if messages:
        return f"{len(messages)} of {CLIENT_COUNT} clients lost their connection with {set(messages)}; {stored_count} updates are stored and {acknowledged_count} acknowledged"


run_case(check)
