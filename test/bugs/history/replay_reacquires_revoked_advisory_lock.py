"""Promise: a session that has lost the lease of its advisory lock cannot commit a write.

Writers append events under pg_advisory_xact_lock, so that IDs commit in ascending order. One writer's query node is paused until the
next writer has committed. Both increment a counter, so the first one's COMMIT replays its block. With CONTROL=1 they omit the
increment, and no replay occurs.
"""

import signal

from background_statement import execute_statement
from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = "CREATE TABLE event (id bigserial PRIMARY KEY); CREATE TABLE stream (id int PRIMARY KEY, event_count int); INSERT INTO stream VALUES (1, 0)"


def append_event(connection):
    connection.execute("BEGIN")
    connection.execute("SELECT pg_advisory_xact_lock(42)")
    if not IS_CONTROL:
        connection.execute("UPDATE stream SET event_count = event_count + 1 WHERE id = 1")
    connection.execute("INSERT INTO event DEFAULT VALUES")


def list_events(connection):
    return [row[0] for row in connection.execute("SELECT id FROM event ORDER BY id")]


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        former_holder, new_holder = cluster.connect("shop", 0), cluster.connect("shop", 1)
        new_holder.execute(SCHEMA)
        append_event(former_holder)
        query_node = cluster.get_nodes("query")[0]
        cluster.signal_node(query_node, signal.SIGSTOP)
        append_event(new_holder)
        new_holder.execute("COMMIT")
        expected_ids = list_events(new_holder)
        cluster.signal_node(query_node, signal.SIGCONT)
        outcome = execute_statement(former_holder, "COMMIT")
        event_ids = list_events(new_holder)
        print(f"outcome of the former holder: {outcome}")
        if event_ids != expected_ids:
            return f"the former holder committed an ID below one that a reader had seen: expected {expected_ids}, got {event_ids}"


run_case(check)
