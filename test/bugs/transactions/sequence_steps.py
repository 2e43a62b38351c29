"""Helpers of the cases about sequences."""
import concurrent.futures
import time

import psycopg


def execute_statement(connection, statement):
    """Returns the command tag or the SQLSTATE."""
    try:
        return connection.execute(statement).statusmessage
    except psycopg.Error as error:
        return error.sqlstate


def start_statement(connection, statement):
    """Returns the future of execute_statement after 0.5 s, in which the statement finishes or starts to wait."""
    future = concurrent.futures.ThreadPoolExecutor(1).submit(execute_statement, connection, statement)
    concurrent.futures.wait([future], 0.5)
    return future


def fetch_value(connection, statement):
    return connection.execute(statement).fetchone()[0]


def kill_and_restart_home_leader(cluster, name):
    leader_id = cluster.call_admin("GET", f"/v1/databases/{name}/ranges")[1]["ranges"][0]["leader_node_id"]
    leader = next(node for node in cluster.get_nodes("storage") if node["node_id"] == leader_id)
    cluster.kill_node(leader)
    cluster.restart_node(leader)
    time.sleep(1.5)
