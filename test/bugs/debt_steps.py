"""Puts the expensive statements of an autoscaling database into debt."""
import psycopg

from background_statement import execute_statement
from cluster import Cluster

ELASTIC_BUDGET = {"ru_per_second": 10, "burst_ru": 10_000, "max_ru_per_second": 200_000, "autoscale_ru_per_day": 500_000_000}
ENDLESS_QUERY = "SELECT count(*) AS {alias} FROM generate_series(1, 10000000000)"


def create_shop(cluster: Cluster) -> psycopg.Connection:
    cluster.create_database("shop", ELASTIC_BUDGET)
    connection = cluster.connect("shop")
    connection.execute("CREATE TYPE label AS ENUM ('new'); CREATE TABLE item (id int PRIMARY KEY, labels label[]); INSERT INTO item VALUES (1, '{new}')")
    return connection


def run_expensive_texts(connection: psycopg.Connection, text_count: int, template: str = ENDLESS_QUERY) -> None:
    """Runs template with text_count different aliases. The last of them must be refused."""
    outcomes = [execute_statement(connection, template.format(alias="x" * length)) for length in range(1, 1 + text_count)]
    assert outcomes[-1] == "53400", outcomes
