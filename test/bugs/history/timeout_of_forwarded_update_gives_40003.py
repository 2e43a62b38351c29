"""Promise: 40003 needs 10 s without a leader or a failed query node, and hot-row updates obey timeouts.

Clients on three query nodes update one row of 1 KB and return it. Its trigger updates a second row, which a block sometimes
locks. Half of the clients have a statement_timeout. No node fails. CONTROL=1 sets no statement_timeout.
"""
import threading
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case

CLIENT_COUNT, DURATION_SECONDS = 36, 45
SCHEMA = f"""
CREATE TABLE post (id int PRIMARY KEY, like_count int, body text); INSERT INTO post VALUES (1, 0, repeat('x', 1000));
CREATE TABLE member (id int PRIMARY KEY, like_count int); INSERT INTO member SELECT generate_series(0, {CLIENT_COUNT}), 0;
CREATE FUNCTION count_like() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN UPDATE member SET like_count = like_count + 1 WHERE id = current_setting('app.member_id')::int; RETURN NEW; END $$;
CREATE TRIGGER count_like AFTER UPDATE ON post FOR EACH ROW EXECUTE FUNCTION count_like()
"""


def check():
    with Cluster("--query-nodes", "3") as cluster:
        cluster.create_database("blog")
        holder = cluster.connect("blog")
        holder.execute(SCHEMA)
        is_finished, failures = threading.Event(), []

        def run_client(member_id):
            connection = cluster.connect("blog", member_id % 3)
            connection.execute(f"SET app.member_id = {member_id}")
            if member_id % 2 == 1 and not IS_CONTROL:
                connection.execute(f"SET statement_timeout = {10 + 3 * member_id}")
            while not is_finished.is_set():
                start_time = time.monotonic()
                try:
                    connection.execute("UPDATE post SET like_count = like_count + 1 WHERE id = 1 RETURNING *")
                except psycopg.Error as error:
                    if error.sqlstate == "40003":
                        failures.append(f"40003 after {time.monotonic() - start_time:.2f} s: {error.diag.message_primary}")
                        is_finished.set()

        threads = [threading.Thread(target=run_client, args=(member_id,), daemon=True) for member_id in range(CLIENT_COUNT)]
        for thread in threads:
            thread.start()
        deadline = time.monotonic() + DURATION_SECONDS
        while time.monotonic() < deadline and not is_finished.is_set():
            try:
                holder.execute("BEGIN")
                holder.execute("SELECT 1 FROM member WHERE id IN (0, 2, 4, 6) FOR UPDATE")
                time.sleep(0.18 + time.monotonic() % 0.2)
            finally:
                holder.execute("ROLLBACK")
            time.sleep(0.02)
        is_finished.set()
        for thread in threads:
            thread.join()
        if failures:
            return "without any fault, an autocommit UPDATE got " + failures[0]


run_case(check)
