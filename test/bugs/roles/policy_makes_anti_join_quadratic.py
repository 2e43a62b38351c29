"""Under a policy, an anti-join on an expression takes time linear in the rows.

Promise: docs/queries.md, by which a join that no index serves is hashed.
Two tables have 20,000 rows each, and a policy on an account column. CONTROL=1 runs the query as the owner.
"""
import time

import psycopg
from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
    CREATE ROLE member;
    GRANT member TO CURRENT_USER;
    CREATE TABLE users (id int PRIMARY KEY, account_id int);
    CREATE TABLE events (id int PRIMARY KEY, account_id int, user_ref text);
    INSERT INTO users SELECT id, 1 FROM generate_series(1, 20000) id;
    INSERT INTO events SELECT id, 1, id + 1 FROM generate_series(1, 20000) id;
    GRANT SELECT ON users, events TO member;
    ALTER TABLE users ENABLE ROW LEVEL SECURITY;
    ALTER TABLE events ENABLE ROW LEVEL SECURITY;
    CREATE POLICY own ON users USING (account_id = current_setting('request.account_id')::int);
    CREATE POLICY own ON events USING (account_id = current_setting('request.account_id')::int)"""
QUERY = "SELECT count(*) FROM events WHERE NOT EXISTS (SELECT FROM users WHERE users.id = events.user_ref::int)"
MAX_DURATION_SECONDS = 2


def measure_query(connection):
    """Returns the duration of QUERY in seconds, also if statement_timeout cancels it."""
    start_time = time.monotonic()
    try:
        if (row_count := connection.execute(QUERY).fetchone()[0]) != 1:
            raise RuntimeError(f"the query counted {row_count} rows, expected 1")
    except psycopg.errors.QueryCanceled:
        pass
    return time.monotonic() - start_time


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute(SCHEMA)
        connection.execute("SET request.account_id = 1; SET statement_timeout = '10s'")
        owner_duration = measure_query(connection)
        if not IS_CONTROL:
            connection.execute("SET ROLE member")
        print("\n".join(line for line, in connection.execute("EXPLAIN " + QUERY)))
        if (duration := measure_query(connection)) > max(MAX_DURATION_SECONDS, 20 * owner_duration):
            return f"the query ran for {duration:.1f} s under the policies (statement_timeout is 10 s), and for {owner_duration:.3f} s as the owner"


run_case(check)
