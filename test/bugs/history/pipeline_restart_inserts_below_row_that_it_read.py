"""Promise: transactions are serializable, and sequence values increase.

An account's balance is that of its entry with the highest ID. Each deposit is a psycopg pipeline that locks the account, appends an entry, and
fetches the result before Sync. There is no fault and no deadlock. With CONTROL=1 it fetches the result after Sync.
"""

from concurrent.futures import ThreadPoolExecutor

from cluster import IS_CONTROL, Cluster, run_case

CLIENT_COUNT, DEPOSIT_COUNT = 8, 200
SCHEMA = """
CREATE TABLE account (id int PRIMARY KEY); INSERT INTO account VALUES (1);
CREATE TABLE entry (id bigserial PRIMARY KEY, previous_id bigint, balance int); INSERT INTO entry (balance) VALUES (0)"""


def make_deposits(connection):
    for _ in range(DEPOSIT_COUNT):
        with connection.pipeline():
            connection.execute("SELECT id FROM account WHERE id = 1 FOR UPDATE")
            cursor = connection.execute("INSERT INTO entry (previous_id, balance) SELECT id, balance + 1 FROM entry ORDER BY id DESC LIMIT 1 RETURNING id")
            if not IS_CONTROL:
                cursor.fetchall()
        cursor.fetchall()


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        connections = [cluster.connect("shop", index % 2) for index in range(CLIENT_COUNT)]
        connections[0].execute(SCHEMA)
        with ThreadPoolExecutor(CLIENT_COUNT) as executor:
            list(executor.map(make_deposits, connections))
        balance = connections[0].execute("SELECT balance FROM entry ORDER BY id DESC LIMIT 1").fetchone()[0]
        inverted_count = connections[0].execute("SELECT count(*) FROM entry WHERE id < previous_id").fetchone()[0]
        if balance != CLIENT_COUNT * DEPOSIT_COUNT:
            return f"expected a balance of {CLIENT_COUNT * DEPOSIT_COUNT}, got {balance}; {inverted_count} entries have an ID below the one that their insert read"


run_case(check)
