"""Promise: concurrent autocommit updates of one row obey timeouts and cancels.

A trigger on the hot row updates a second row, which an open block has locked. Many updates of the hot row queue, and the last
one has a statement_timeout of 2 s. No node fails. CONTROL=1 omits the other queued updates.
"""
import threading
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case

QUEUED_COUNT = 0 if IS_CONTROL else 100
TIMEOUT_SECONDS, TOLERANCE_SECONDS = 2, 2
SCHEMA = """
CREATE TABLE post (id int PRIMARY KEY, like_count int); INSERT INTO post VALUES (1, 0);
CREATE TABLE author (id int PRIMARY KEY, name text, like_count int); INSERT INTO author VALUES (1, 'Ada', 0);
CREATE FUNCTION count_like() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN UPDATE author SET like_count = like_count + 1 WHERE id = 1; RETURN NEW; END $$;
CREATE TRIGGER count_like AFTER UPDATE ON post FOR EACH ROW EXECUTE FUNCTION count_like()
"""


def update_post(connection):
    """Returns the SQLSTATE of a failure, or None."""
    try:
        connection.execute("UPDATE post SET like_count = like_count + 1 WHERE id = 1")
    except psycopg.Error as error:
        return error.sqlstate
    return None


def check():
    with Cluster("--query-nodes", "1") as cluster:
        cluster.create_database("blog")
        holder, first, last, *queued = [cluster.connect("blog") for _ in range(3 + QUEUED_COUNT)]
        holder.execute(SCHEMA)
        first.execute("SET statement_timeout = '1500ms'")
        last.execute(f"SET statement_timeout = '{TIMEOUT_SECONDS}s'")
        holder.execute("BEGIN")
        holder.execute("UPDATE author SET name = 'Grace' WHERE id = 1")
        threading.Thread(target=update_post, args=(first,), daemon=True).start()
        time.sleep(0.2)
        for connection in queued:
            threading.Thread(target=update_post, args=(connection,), daemon=True).start()
        time.sleep(0.5)
        start_time = time.monotonic()
        sqlstate = update_post(last)
        duration = time.monotonic() - start_time
        holder.execute("ROLLBACK")
        print(f"{sqlstate} after {duration:.1f} s")
        if duration > TIMEOUT_SECONDS + TOLERANCE_SECONDS:
            return f"an UPDATE with a statement_timeout of {TIMEOUT_SECONDS} s ended after {duration:.1f} s with {sqlstate}"


run_case(check)
