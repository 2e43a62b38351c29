"""A node takes query memory from databases whose clients do not read a large result, so their neighbors get no 53000 (docs/sql.md, Limits).

Six databases each hold 60 MB in a result that the client has not read yet: in one run FETCH ALL from a held cursor, in the other an
HTTP response. Eleven neighbors then each need 30 MB, a quarter of their own limit. In the control, the holders' cursors are idle.
"""
import http.client
import json
import time

import psycopg

from cluster import IS_CONTROL, Cluster, run_case
from wire import WireConnection, encode_query, find_error

HOLDER_COUNT, NEIGHBOR_COUNT, HOLDER_MEGABYTES, NEIGHBOR_MEGABYTES = 6, 11, 60, 30
MAX_ATTEMPT_COUNT = 5


def make_query(megabytes):
    return f"SELECT repeat(md5(g::text), 312) FROM generate_series(1, {megabytes * 100}) g"


def start_tcp_holder(cluster, name):
    connection = WireConnection(cluster.get_url(name))
    assert not find_error(connection.run_query("DECLARE result CURSOR WITH HOLD FOR " + make_query(HOLDER_MEGABYTES)))
    if not IS_CONTROL:
        connection.send(encode_query("FETCH ALL FROM result"))
        assert not find_error(connection.read_until("DE"))
    return connection


def start_http_holder(cluster, name):
    """Repeats a refused request, because the garbage of the earlier holders' growing buffers can cause 53000."""
    connection = http.client.HTTPConnection(cluster.info["admin_urls"][0].removeprefix("http://"), timeout=30)
    for _ in range(MAX_ATTEMPT_COUNT):
        connection.request("POST", "/sql", json.dumps({"query": make_query(HOLDER_MEGABYTES)}), {"Neon-Connection-String": cluster.get_url(name)})
        if (response := connection.getresponse()).status == 200:
            return connection, response
        error_body = response.read()
        time.sleep(1)
    raise RuntimeError(f"{MAX_ATTEMPT_COUNT} requests of database {name} failed: {error_body}")


def list_neighbor_failures(start_holder):
    with Cluster("--query-nodes", "1", "--node-memory", "1GiB") as cluster:
        holders, neighbors = [f"holder_{index}" for index in range(HOLDER_COUNT)], [f"neighbor_{index}" for index in range(NEIGHBOR_COUNT)]
        for name in holders + neighbors:
            cluster.create_database(name)
        connections, failures = [start_holder(cluster, name) for name in holders], []
        for name in neighbors:
            time.sleep(2)  # The reclaimer runs every 50 ms.
            connections.append(cluster.connect(name))
            try:
                connections[-1].execute("DECLARE result CURSOR WITH HOLD FOR " + make_query(NEIGHBOR_MEGABYTES))
            except psycopg.Error as error:
                failures.append(error.sqlstate)
        return failures


def check():
    transports = {"TCP": start_tcp_holder} if IS_CONTROL else {"TCP": start_tcp_holder, "HTTP": start_http_holder}
    violations = [f"{len(failures)} of {NEIGHBOR_COUNT} neighbors got {failures[0]} beside unread results over {transport}"
                  for transport, start_holder in transports.items() if (failures := list_neighbor_failures(start_holder))]
    return "; ".join(violations) or None


run_case(check)
