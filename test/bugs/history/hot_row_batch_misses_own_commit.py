"""Promise, without any fault: a connection's next statement sees that connection's acknowledged commit.

In a split database, several connections keep trying to buy from one row, which a trigger refuses while the sale is closed. One
more connection opens the sale and buys at once. With CONTROL=1, the database is not split.
"""
import multiprocessing
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case, wait_until
from helpers import wait_until_replicated

BUYER_COUNT, DURATION = 6, 30
PURCHASE = "UPDATE stock SET quantity = quantity - 1, sale_id = %s WHERE id = 1"
CLOSED_SALE_ID, TOGGLED_SALE_ID = 1, 2


def is_purchase_accepted(connection, sale_id):
    try:
        return connection.execute(PURCHASE, [sale_id]).rowcount == 1
    except psycopg.errors.RaiseException:
        return False


def repeat_refused_purchase(url):
    with psycopg.connect(url, autocommit=True) as connection:
        while not is_purchase_accepted(connection, CLOSED_SALE_ID):
            time.sleep(0.002)


def check():
    with Cluster(*([] if IS_CONTROL else ["--max-range-bytes", "256KiB"])) as cluster:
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
            INSERT INTO sale VALUES (1, false), (2, false);
            INSERT INTO stock VALUES (1, 1, 1000000);
            INSERT INTO filler SELECT g, repeat(md5(g::text), 30) FROM generate_series(1, 400) g""")
        wait_until(lambda: IS_CONTROL or len(cluster.call_admin("GET", "/v1/databases/shop/ranges")[1]["ranges"]) > 1, description="a split of the database")
        buyers = [multiprocessing.Process(target=repeat_refused_purchase, args=(cluster.get_url("shop", index % 2),), daemon=True) for index in range(BUYER_COUNT)]
        for buyer in buyers:
            buyer.start()
        attempt_count, refusal_count, deadline = 0, 0, time.monotonic() + DURATION
        try:
            while time.monotonic() < deadline and refusal_count < 3:
                seller.execute("UPDATE sale SET is_open = true WHERE id = %s", [TOGGLED_SALE_ID])
                attempt_count, refusal_count = attempt_count + 1, refusal_count + (not is_purchase_accepted(seller, TOGGLED_SALE_ID))
                seller.execute("UPDATE sale SET is_open = false WHERE id = %s", [TOGGLED_SALE_ID])
        finally:
            for buyer in buyers:
                buyer.kill()
        print(f"{refusal_count} of {attempt_count} purchases were refused")
        if refusal_count:
            return "a trigger read is_open = false after the same connection had committed is_open = true"


run_case(check)
