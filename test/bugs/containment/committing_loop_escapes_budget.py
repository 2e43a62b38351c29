"""On the default budget, an endless procedure that commits in its loop stays within the base rate and the burst.

Two connections call a backfill whose loop never finds its exit condition. Each iteration scans 1,000 rows and commits.
MAX_RATE sets max_ru_per_second. The control leaves out the COMMIT.
"""
import os
import threading
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case
from statement_steps import get_request_units

CONNECTION_COUNT, MAX_DURATION_SECONDS = 2, 40
MAX_RATE = int(os.environ.get("MAX_RATE", "0"))


def check():
    with Cluster("--query-nodes", "1") as cluster:
        budget = cluster.create_database("shop", {"max_ru_per_second": MAX_RATE} if MAX_RATE else {})["budget"]
        connections = [cluster.connect("shop") for _ in range(CONNECTION_COUNT)]
        connections[0].execute(f"""
            CREATE TABLE item (id int PRIMARY KEY, slug text);
            INSERT INTO item SELECT generate_series(1, 1000);
            CREATE PROCEDURE backfill_slugs() LANGUAGE plpgsql AS $$ BEGIN
                WHILE (SELECT count(*) FROM item WHERE md5(coalesce(slug, '')) = md5('')) > 0 LOOP
                    UPDATE item SET slug = 'item-' || id WHERE id < 0;
                    {"" if IS_CONTROL else "COMMIT;"}
                END LOOP;
            END $$""")
        outcomes = []

        def call_procedure(connection):
            try:
                connection.execute("CALL backfill_slugs()")
                outcomes.append("ok")
            except psycopg.Error as error:
                outcomes.append(error.sqlstate)

        start_units, start_time = get_request_units(cluster), time.monotonic()
        for connection in connections:
            threading.Thread(target=call_procedure, args=(connection,), daemon=True).start()
        while len(outcomes) < CONNECTION_COUNT and time.monotonic() < start_time + MAX_DURATION_SECONDS:
            time.sleep(1)
            used_units, duration = get_request_units(cluster) - start_units, time.monotonic() - start_time
            # The database has one burst, and each statement may owe another. The limit is twice that.
            max_units = 2 * (budget["ru_per_second"] * duration + (1 + CONNECTION_COUNT) * budget["burst_ru"])
            if used_units > max_units:
                break
        print(f"budget {budget}\n{used_units:.0f} RU in {duration:.0f} s, limit {max_units:.0f}; ended calls: {outcomes}")
        if used_units > max_units:
            return (f"{CONNECTION_COUNT - len(outcomes)} calls still run after {used_units:.0f} RU in {duration:.0f} s, "
                    f"with ru_per_second {budget['ru_per_second']} and burst_ru {budget['burst_ru']}")
        return None


run_case(check)
