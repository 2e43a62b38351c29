"""Promise: concurrent autocommit updates of one row obey statement_timeout.

Eight connections with statement_timeout = 1s update one row. Another connection holds LOCK TABLE IN SHARE MODE for 4 s, up to five
times. With CONTROL=1, each connection updates a row of its own.
"""
import threading
import time

from background_statement import execute_statement
from cluster import Cluster, IS_CONTROL, run_case

CONNECTION_COUNT, LOCK_DURATION, MAX_STATEMENT_DURATION = 8, 4, 3


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        locker = cluster.connect("shop")
        locker.execute("CREATE TABLE stock (id int PRIMARY KEY, count int CHECK (count >= 0)); INSERT INTO stock SELECT generate_series(0, 9), 0")
        is_stopped, late_statements = threading.Event(), []

        def run_updates(index):
            connection = cluster.connect("shop", index % 2)
            connection.execute("SET statement_timeout = '1s'")
            while not is_stopped.is_set():
                start_time = time.monotonic()
                outcome = execute_statement(connection, f"UPDATE stock SET count = count + 1 WHERE id = {index if IS_CONTROL else 0}")
                if (duration := time.monotonic() - start_time) > MAX_STATEMENT_DURATION:
                    late_statements.append((outcome, round(duration, 1)))

        threads = [threading.Thread(target=run_updates, args=(index,), daemon=True) for index in range(CONNECTION_COUNT)]
        for thread in threads:
            thread.start()
        time.sleep(1.5)
        for _ in range(5):
            locker.execute("BEGIN")
            locker.execute("LOCK TABLE stock IN SHARE MODE")
            time.sleep(LOCK_DURATION)
            locker.execute("COMMIT")
            time.sleep(0.5)
            if late_statements:
                break
        is_stopped.set()
        for thread in threads:
            thread.join(15)
        if late_statements:
            return f"statements with a statement_timeout of 1 s ended with (outcome, seconds) {late_statements}"


run_case(check)
