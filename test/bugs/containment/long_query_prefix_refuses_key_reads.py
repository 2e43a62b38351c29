"""On the default budget, a runaway ORM query does not refuse the same model's reads by primary key.

Both texts start with one select list of more than 1,024 bytes. The control names only 8 columns.
"""
import collections
import threading
import time


from cluster import Cluster, IS_CONTROL, LARGE_BUDGET, run_case
from statement_steps import run_statement

COLUMN_NAMES = [f"{group}_{field}" for group in ("billing", "shipping", "contact", "company")
                for field in ("name", "street", "city", "region", "postal_code", "country", "phone", "email")]
SELECT_LIST = ", ".join(f'"shop_customer"."{name}"' for name in ["id", *COLUMN_NAMES[:7 if IS_CONTROL else None]])
READ_TEXT = f'SELECT {SELECT_LIST} FROM "shop_customer" WHERE "shop_customer"."id" = %s'
SEARCH_TEXT = (f'SELECT {SELECT_LIST} FROM "shop_customer" WHERE upper("shop_customer"."billing_name") LIKE upper(%s) '
               'ORDER BY "shop_customer"."billing_city" LIMIT 20')
ROW_COUNT, DURATION_SECONDS = 30_000, 10


def check():
    with Cluster("--query-nodes", "1") as cluster:
        default_budget = cluster.call_admin("GET", "/v1/default-budget")[1]
        cluster.create_database("shop", LARGE_BUDGET)
        reader, searcher = cluster.connect("shop"), cluster.connect("shop")
        reader.execute(f"CREATE TABLE shop_customer (id int PRIMARY KEY, {', '.join(name + ' text' for name in COLUMN_NAMES)})")
        reader.execute(f"INSERT INTO shop_customer (id, billing_name, billing_city) SELECT n, md5(n::text), 'city' || n FROM generate_series(1, {ROW_COUNT}) n")
        assert cluster.call_admin("PATCH", "/v1/databases/shop", {"budget": default_budget})[0] == 200
        print(f"budget {default_budget}; the select list has {len(SELECT_LIST)} bytes")
        search_outcomes, stop_event = collections.Counter(), threading.Event()

        def repeat_search():
            while not stop_event.is_set():
                search_outcomes[run_statement(searcher, SEARCH_TEXT, ["%abc%"])] += 1

        thread = threading.Thread(target=repeat_search, daemon=True)
        thread.start()
        deadline = time.monotonic() + 60
        while not search_outcomes["53400"]:
            assert time.monotonic() < deadline, f"the search was not throttled within 60 s: {search_outcomes}"
            time.sleep(0.05)
        read_outcomes, deadline = collections.Counter(), time.monotonic() + DURATION_SECONDS
        while time.monotonic() < deadline:
            read_outcomes[run_statement(reader, READ_TEXT, [1 + read_outcomes.total()])] += 1
            time.sleep(0.05)
        stop_event.set()
        thread.join()
        print("searches:", dict(search_outcomes), "reads by key:", dict(read_outcomes))
        if read_outcomes["53400"]:
            return f"{read_outcomes['53400']} of {read_outcomes.total()} reads by primary key got 53400 beside one runaway text"
        return None


run_case(check)
