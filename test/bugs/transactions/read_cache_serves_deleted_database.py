"""A later statement of a simple query or of a routine reads no row from the read cache after the deletion of its database (docs/guarantees.md, 5).

With CONTROL=1 the query nodes run with --read-cache=never.
"""
import threading
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case

SLEEP_SECONDS = 8
SCRIPT = f"SELECT count(*) FROM setting; SELECT pg_sleep({SLEEP_SECONDS}); SELECT name, extract(epoch FROM clock_timestamp())::float8 FROM customer"
ROUTINE = f"""DO $$DECLARE found_name text; BEGIN
    FOR step IN 1..{2 * SLEEP_SECONDS} LOOP
        PERFORM pg_sleep(0.5);
        RAISE NOTICE 'start %', extract(epoch FROM clock_timestamp());
        SELECT name INTO found_name FROM customer WHERE id = step;
        RAISE NOTICE 'row %', found_name;
    END LOOP;
END$$"""


def list_script_read_times(connection):
    """Returns the wall time at which the last statement of SCRIPT has produced each row."""
    try:
        cursor = connection.execute(SCRIPT)
    except psycopg.Error:
        return []
    cursor.nextset()
    cursor.nextset()
    return [read_time for _, read_time in cursor.fetchall()]


def list_routine_read_times(connection):
    """Returns the wall time before each read of ROUTINE whose row has reached the client."""
    notices = []
    connection.add_notice_handler(lambda notice: notices.append(notice.message_primary.split()))
    try:
        connection.execute(ROUTINE)
    except psycopg.Error:
        pass
    return [float(start[1]) for start, _ in zip(notices[::2], notices[1::2])]


def measure_late_reads(cluster, name, list_read_times):
    """Returns the delays, in seconds, of the reads that have returned a row over 1 s after the deletion was acknowledged."""
    cluster.create_database(name)
    connection = cluster.connect(name)
    connection.execute("""CREATE TABLE setting (id int PRIMARY KEY); CREATE TABLE customer (id int PRIMARY KEY, name text);
        INSERT INTO customer SELECT i, 'customer_' || i FROM generate_series(1, 20) i""")
    for _ in range(200):
        connection.execute("SELECT count(*) FROM setting")
    read_times = []
    reader = threading.Thread(target=lambda: read_times.extend(list_read_times(connection)))
    reader.start()
    time.sleep(1)
    status, body = cluster.call_admin("DELETE", f"/v1/databases/{name}")
    deleted_at = time.time()
    if status != 204:
        raise RuntimeError(f"deleting {name}: {status} {body}")
    reader.join()
    return [read_time - deleted_at for read_time in read_times if read_time > deleted_at + 1]


def check():
    violations = []
    with Cluster(*(["--query-flag=--read-cache=never"] if IS_CONTROL else [])) as cluster:
        for name, list_read_times in (("script", list_script_read_times), ("routine", list_routine_read_times)):
            if delays := measure_late_reads(cluster, name, list_read_times):
                violations.append(f"the {name} returned {len(delays)} rows that it read up to {max(delays):.1f} s after the deletion's 204")
    return "expected 57P04, but " + ", and ".join(violations) if violations else None


run_case(check)
