"""An autocommit CREATE INDEX gets 40001 beside a procedure that inserts into its table, updates another and commits, in a loop.

The control sends the same transactions from the client.
"""
import threading
import time

from background_statement import execute_statement
from cluster import IS_CONTROL, Cluster, run_case

WRITES = ["INSERT INTO event VALUES (1)", "UPDATE counter SET total = total + 1 WHERE id = 1"]
SCHEMA = f"""CREATE TABLE event AS SELECT generate_series(1, 10000) AS id;
CREATE TABLE counter (id int PRIMARY KEY, total int); INSERT INTO counter VALUES (1, 0);
CREATE PROCEDURE add_events() LANGUAGE plpgsql AS 'BEGIN FOR i IN 1..1000 LOOP {"; ".join(WRITES)}; COMMIT; END LOOP; END'"""
INDEX_COUNT = 5


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        app, migrator, is_stopped = cluster.connect("shop"), cluster.connect("shop", 1), threading.Event()
        app.execute(SCHEMA)

        def write_events():
            while not is_stopped.is_set():
                for statement in ["BEGIN", *WRITES, "COMMIT"] if IS_CONTROL else ["CALL add_events()"]:
                    execute_statement(app, statement)

        threading.Thread(target=write_events, daemon=True).start()
        try:
            for index in range(INDEX_COUNT):
                time.sleep(0.3)
                start_time = time.monotonic()
                if (outcome := execute_statement(migrator, "CREATE INDEX ON event (id)")) != "CREATE INDEX":
                    return f"CREATE INDEX {index + 1} gave {outcome} after {time.monotonic() - start_time:.1f} s"
        finally:
            is_stopped.set()


run_case(check)
