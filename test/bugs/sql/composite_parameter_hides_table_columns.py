"""In a RETURN or BEGIN ATOMIC body, a table or alias can have the name of a composite parameter, also after a rename.

Promise: docs/schema.md: functions in SQL; docs/schema.md: stored expressions keep their meaning after a rename.
CONTROL=1 gives the parameters other names.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE TABLE customer (id int PRIMARY KEY, name text);
CREATE TABLE purchase (id int PRIMARY KEY, customer_id int, total int);
INSERT INTO customer VALUES (1, 'Ada');
INSERT INTO purchase VALUES (1, 1, 10), (2, 1, 5);
"""
# Each entry has a description, and statements of which the last returns 15 on PostgreSQL 17.
CASES = [
    ("alias", [
        f"""CREATE FUNCTION get_total({"buyer" if IS_CONTROL else "c"} customer) RETURNS bigint
            RETURN (SELECT sum(c.total) FROM purchase c WHERE c.customer_id = $1.id)""",
        "SELECT get_total(customer) FROM customer"]),
    ("rename", [
        f"""CREATE FUNCTION sum_purchases({"buyer" if IS_CONTROL else "account"} customer) RETURNS bigint
            RETURN (SELECT sum(total) FROM purchase WHERE customer_id = $1.id)""",
        "ALTER TABLE purchase RENAME TO account",
        "SELECT pg_get_functiondef('sum_purchases'::regproc)",
        "ALTER TABLE account RENAME total TO amount",
        "SELECT sum_purchases(customer) FROM customer"])]


def check():
    violations = []
    with Cluster() as cluster:
        cluster.create_database("shop")
        with cluster.connect("shop") as connection:
            connection.execute(SCHEMA)
            for description, statements in CASES:
                try:
                    for statement in statements:
                        cursor = connection.execute(statement)
                except psycopg.errors.UndefinedColumn as error:
                    violations.append(f"{description}: {statement[:28]}... gave 42703 ({error.diag.message_primary})")
                    continue
                if (total := cursor.fetchone()[0]) != 15:
                    violations.append(f"{description}: expected 15, got {total}")
    return "; ".join(violations) or None


run_case(check)
