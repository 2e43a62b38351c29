"""Runs statements that a budget or a memory limit may refuse, and reads their cost."""
import psycopg


def run_statement(connection, text, arguments=None):
    """Returns "ok" or the SQLSTATE."""
    try:
        connection.execute(text, arguments)
        return "ok"
    except psycopg.Error as error:
        return error.sqlstate


def get_request_units(cluster):
    return cluster.call_admin("GET", "/v1/databases/shop")[1]["usage"]["request_units"]
