"""Promise: a domain's check holds for the statement that follows a timeout or a memory refusal.

A statement that ends by a panic (53200 or 57014 while a value grows, or the watchdog's interrupt) inside a domain's check leaves
that check's stable subexpressions cached in the session. The session's next use of the domain sees their old values.
The control ends the first statement with an ordinary check violation.
"""
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case


def get_sqlstate(connection, statement):
    try:
        connection.execute(statement)
        return "00000"
    except psycopg.Error as error:
        return error.sqlstate


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        connection, violations = cluster.connect("shop"), []
        connection.execute("""
            CREATE DOMAIN note AS text CHECK (length(VALUE) <= current_setting('app.max_length')::int
                AND length(ROW(ROW(ROW(VALUE)))::text) > 0 AND VALUE <> '');
            CREATE TYPE entry AS (created_at timestamptz, body text);
            CREATE DOMAIN past_entry AS entry CHECK ((VALUE).created_at <= now() AND length(ROW(ROW(VALUE))::text) > 0 AND (VALUE).body <> '');
            CREATE TABLE message (body note);
            CREATE TABLE journal (content past_entry)""")
        body = "''" if IS_CONTROL else """repeat('"', 20000000)"""

        connection.execute("SET app.max_length = 100000000")
        print("first statement:", get_sqlstate(connection, f"INSERT INTO message VALUES ({body})"))
        connection.execute("SET app.max_length = 3")
        if (sqlstate := get_sqlstate(connection, "INSERT INTO message VALUES ('too long')")) != "23514":
            stored = connection.execute("SELECT body FROM message").fetchall()
            violations.append(f"a value of 8 characters under a limit of 3 gave {sqlstate} instead of 23514, and the table holds {stored}")

        print("first statement:", get_sqlstate(connection, f"INSERT INTO journal VALUES (ROW(now(), {body}))"))
        time.sleep(0.1)
        if (sqlstate := get_sqlstate(connection, "INSERT INTO journal VALUES (ROW(now(), 'valid'))")) != "00000":
            violations.append(f"a value that satisfies created_at <= now() gave {sqlstate}")
        return "; ".join(violations)


run_case(check)
