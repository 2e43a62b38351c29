"""Promise: transactions are serializable, and sequence values increase.

An account's balance is that of its entry with the highest ID. Each deposit is a block that increments the account's version, which locks the row
in PostgreSQL, and then appends an entry. There is no fault. With CONTROL=1 the table has a check constraint, so the update is not deferred.
"""

from concurrent.futures import ThreadPoolExecutor

from cluster import IS_CONTROL, Cluster, run_case

CLIENT_COUNT, DEPOSIT_COUNT = 8, 250
SCHEMA = f"""
CREATE TABLE account (id int PRIMARY KEY, version int {"CHECK (version >= 0)" if IS_CONTROL else ""}); INSERT INTO account VALUES (1, 0);
CREATE TABLE entry (id bigserial PRIMARY KEY, balance int); INSERT INTO entry (balance) VALUES (0)"""


def make_deposits(connection):
    for _ in range(DEPOSIT_COUNT):
        with connection.transaction():
            connection.execute("UPDATE account SET version = version + 1 WHERE id = 1")
            connection.execute("INSERT INTO entry (balance) VALUES ((SELECT balance + 1 FROM entry ORDER BY id DESC LIMIT 1))")


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        connections = [cluster.connect("shop", index % 2) for index in range(CLIENT_COUNT)]
        connections[0].execute(SCHEMA)
        with ThreadPoolExecutor(CLIENT_COUNT) as executor:
            list(executor.map(make_deposits, connections))
        balance = connections[0].execute("SELECT balance FROM entry ORDER BY id DESC LIMIT 1").fetchone()[0]
        if balance != CLIENT_COUNT * DEPOSIT_COUNT:
            return f"expected a balance of {CLIENT_COUNT * DEPOSIT_COUNT}, got {balance}"


run_case(check)
