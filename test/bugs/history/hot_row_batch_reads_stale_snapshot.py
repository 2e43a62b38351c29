"""Promise: a statement sees every commit that was acknowledged before it began.

In a split database, buyers update one contended row outside the home range, which a trigger allows only while a sale is open. The leader of that row's
range pauses. A first buyer starts. The sale is then opened and acknowledged, and only then a second buyer starts. It must see the open sale.
With CONTROL=1, the first buyer is left out.
"""
import concurrent.futures
import signal
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case, wait_until
from helpers import wait_until_replicated

ROUND_COUNT, WARM_UP_CONNECTION_COUNT = 3, 4
PURCHASE = "UPDATE stock SET quantity = quantity - 1 WHERE id = 1"


def execute_statement(connection, statement):
    """Returns the command tag or the SQLSTATE."""
    try:
        return connection.execute(statement).statusmessage
    except psycopg.Error as error:
        return error.sqlstate


def list_ranges(cluster):
    return cluster.call_admin("GET", "/v1/databases/shop/ranges")[1]["ranges"]


def separate_leaders(cluster):
    """Returns the leader of the last range if it does not lead the home range. Otherwise it requests a transfer."""
    ranges = list_ranges(cluster)
    home_id, last_id = ranges[0]["leader_node_id"], ranges[-1]["leader_node_id"]
    if home_id and last_id and home_id != last_id:
        return next(node for node in cluster.get_nodes("storage") if node["node_id"] == last_id)
    cluster.call_admin("POST", "/v1/databases/shop/transfer-leadership", {"node_id": (last_id or 0) % 3 + 1})


def check():
    with Cluster("--max-range-bytes", "256KiB", "--query-nodes", "1") as cluster, concurrent.futures.ThreadPoolExecutor(WARM_UP_CONNECTION_COUNT) as pool:
        wait_until_replicated(cluster)
        cluster.create_database("shop")
        seller = cluster.connect("shop")
        seller.execute("""
            CREATE TABLE sale (id int PRIMARY KEY, is_open bool);
            CREATE TABLE filler (id int PRIMARY KEY, body text);
            CREATE TABLE stock (id int PRIMARY KEY, sale_id int, quantity int);
            CREATE FUNCTION check_sale() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                IF NOT (SELECT is_open FROM sale WHERE id = NEW.sale_id) THEN RAISE EXCEPTION 'the sale is closed'; END IF;
                RETURN NEW; END $$;
            CREATE TRIGGER check_sale BEFORE UPDATE ON stock FOR EACH ROW EXECUTE FUNCTION check_sale();
            INSERT INTO sale VALUES (1, false);
            INSERT INTO stock VALUES (1, 1, 1000);
            INSERT INTO filler SELECT g, repeat(md5(g::text), 30) FROM generate_series(1, 400) g""")
        wait_until(lambda: len(list_ranges(cluster)) > 1, description="a split of the database")
        buyers = [cluster.connect("shop") for _ in range(WARM_UP_CONNECTION_COUNT)]
        for _ in range(ROUND_COUNT):
            seller.execute("UPDATE sale SET is_open = false WHERE id = 1")
            time.sleep(3)
            stock_leader = wait_until(lambda: separate_leaders(cluster), description="different leaders of the first and the last range")
            list(pool.map(lambda buyer: [execute_statement(buyer, PURCHASE) for _ in range(50)], buyers))  # The row now counts as contended.
            cluster.signal_node(stock_leader, signal.SIGSTOP)
            try:
                first = None if IS_CONTROL else pool.submit(execute_statement, buyers[0], PURCHASE)
                time.sleep(0.2)
                seller.execute("UPDATE sale SET is_open = true WHERE id = 1")
                second_outcome = execute_statement(buyers[1], PURCHASE)
            finally:
                cluster.signal_node(stock_leader, signal.SIGCONT)
            print("first buyer:", first and first.result(), "second buyer:", second_outcome)
            if second_outcome != "UPDATE 1":
                return f"a statement that began after is_open = true was acknowledged gave {second_outcome!r}, expected 'UPDATE 1'"


run_case(check)
