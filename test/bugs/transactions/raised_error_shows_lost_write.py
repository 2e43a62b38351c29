"""Promise: a client sees no value that is not durable.

Both followers stall, so an UPDATE is proposed but not replicated. A second UPDATE of the row runs a trigger, which raises serialization_failure with the
row's version in its message. The storage nodes and the first UPDATE's query node are killed, and the followers restart first, which discards the
proposal. With CONTROL=1, the trigger raises the default code, P0001.
"""
import concurrent.futures
import signal
import time

import psycopg

from background_statement import BackgroundStatement, execute_statement
from cluster import Cluster, IS_CONTROL, run_case, wait_until

SCHEMA = f"""
    CREATE TABLE document (id int PRIMARY KEY, version int, author text);
    INSERT INTO document VALUES (1, 1, 'original');
    CREATE FUNCTION check_version() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        IF NEW.version <> OLD.version + 1 THEN
            RAISE 'version % was already saved by %', OLD.version, OLD.author USING ERRCODE = '{"P0001" if IS_CONTROL else "40001"}';
        END IF;
        RETURN NEW;
    END $$;
    CREATE TRIGGER check_version BEFORE UPDATE ON document FOR EACH ROW EXECUTE FUNCTION check_version()"""


def save_document(connection):
    """Returns the command tag or the error message."""
    try:
        return connection.execute("UPDATE document SET version = 2, author = 'second' WHERE id = 1").statusmessage
    except psycopg.Error as error:
        return error.diag.message_primary or ""


def check():
    with Cluster() as cluster, concurrent.futures.ThreadPoolExecutor() as pool:
        cluster.create_database("shop")
        cluster.connect("shop").execute(SCHEMA)
        time.sleep(2)
        leader, *followers = cluster.get_nodes("storage")
        path = "/v1/databases/shop/transfer-leadership"
        wait_until(lambda: cluster.call_admin("POST", path, {"node_id": leader["node_id"]})[0] == 204, description="the leadership transfer")
        first, second, reader = cluster.connect("shop", 1), cluster.connect("shop", 0), cluster.connect("shop", 0)
        for connection in (first, second):
            connection.execute("SELECT FROM document")
        for follower in followers:
            cluster.signal_node(follower, signal.SIGSTOP)
        time.sleep(0.02)
        BackgroundStatement(first, "UPDATE document SET version = 2, author = 'first' WHERE id = 1")
        time.sleep(0.05)
        second_save = pool.submit(save_document, second)
        time.sleep(0.3)
        for node in (cluster.get_nodes("query")[1], leader, *followers):
            cluster.kill_node(node)
        for follower in followers:
            cluster.restart_node(follower)
        wait_until(lambda: execute_statement(reader, "SELECT FROM document") == "SELECT 1", description="a new leader")
        outcome, author = second_save.result(30), reader.execute("SELECT author FROM document").fetchone()[0]
        print(f"second UPDATE: {outcome}; stored author: {author}")
        if "by first" in outcome and author != "first":
            return f"a client got the error '{outcome}', but that write never committed"


run_case(check)
