"""The duration of EXPLAIN reveals no value of a row that a policy hides (docs/roles.md).

The role joins the protected table on a non-unique index, by a key that is slow only if a digit of the hidden column has a given value.
CONTROL=1 joins on the primary key, which needs no probe.
"""
import secrets
import time

import psycopg
from cluster import IS_CONTROL, Cluster, run_case

PIN_LENGTH = 6
SCHEMA = """
    CREATE ROLE member LOGIN PASSWORD 'member-password';
    CREATE TABLE accounts (id int PRIMARY KEY, holder text, pin text);
    INSERT INTO accounts SELECT id, 'other', '' FROM generate_series(1, 5000) id;
    ALTER TABLE accounts ENABLE ROW LEVEL SECURITY;
    CREATE POLICY own ON accounts USING (holder = current_user);
    CREATE TABLE products (id int PRIMARY KEY, price int);
    INSERT INTO products SELECT id, id FROM generate_series(1, 5000) id;
    CREATE INDEX ON products (price);
    GRANT SELECT ON accounts, products TO member"""


def measure_guess(connection, position, digit):
    """Returns the duration in seconds of a statement whose join key is slow if the PIN of account 7 has digit at position."""
    key = f"length(md5(repeat('x', CASE WHEN substr(accounts.pin, {position}, 1) = '{digit}' THEN 50000000 ELSE 0 END)))"
    start_time = time.monotonic()
    connection.execute(f"EXPLAIN SELECT count(*) FROM accounts JOIN products ON products.{'id' if IS_CONTROL else 'price'} = {key} "
                       "WHERE accounts.id BETWEEN 7 AND 7")
    return time.monotonic() - start_time


def check():
    pin = "".join(secrets.choice("0123456789") for _ in range(PIN_LENGTH))
    with Cluster() as cluster:
        cluster.create_database("shop")
        owner = cluster.connect("shop")
        owner.execute(SCHEMA)
        owner.execute("UPDATE accounts SET pin = %s WHERE id = 7", (pin,))
        member = psycopg.connect(f"postgres://member:member-password@{cluster.info['sql_addrs'][0]}/shop", autocommit=True, prepare_threshold=None)
        if member.execute("SELECT pin FROM accounts").fetchall():
            raise RuntimeError("the policy does not hide the accounts")
        recovered_pin = ""
        for position in range(1, PIN_LENGTH + 1):
            recovered_pin += max("0123456789", key=lambda digit: min(measure_guess(member, position, digit) for _ in range(2)))
        if recovered_pin == pin:
            return f"member, who sees no account, recovered the PIN {pin} of account 7 from the durations of EXPLAIN"


run_case(check)
