"""Promise: a deadlock victim whose client has seen an outdated sequence value or clock reading gets 40P01, and stores nothing.

A block debits an account and sets its updated_at, which the client does not see. It inserts a constant row with RETURNING created_at, and is then
a deadlock victim. With CONTROL=1 the insert returns only amount, and both blocks commit.
"""

from background_statement import BackgroundStatement
from cluster import IS_CONTROL, Cluster, run_case
from deadlock_outcome import verify_single_commit

SCHEMA = """
CREATE TABLE account (id int PRIMARY KEY, balance int, updated_at timestamptz);
INSERT INTO account VALUES (1, 100), (2, 100);
CREATE TABLE transfer (id int PRIMARY KEY, amount int, created_at timestamptz DEFAULT clock_timestamp())"""
RETURNED_COLUMN = "amount" if IS_CONTROL else "created_at"


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        connections = cluster.connect("shop", 0), cluster.connect("shop", 1)
        connections[0].execute(SCHEMA)
        for account_id, connection in enumerate(connections, 1):
            connection.execute("BEGIN")
            connection.execute(f"UPDATE account SET balance = balance - {account_id}, updated_at = clock_timestamp() WHERE id = {account_id}")
            connection.execute(f"INSERT INTO transfer VALUES ({account_id}, {account_id}) RETURNING {RETURNED_COLUMN}")
        statements = [
            BackgroundStatement(connection, f"UPDATE account SET balance = balance + {account_id} WHERE id = {3 - account_id}; COMMIT")
            for account_id, connection in enumerate(connections, 1)]
        outcomes = [statement.wait_for_outcome(30) for statement in statements]
        if IS_CONTROL:
            return None if outcomes == ["UPDATE 1"] * 2 else f"expected both transfers to commit, got {outcomes}"
        return verify_single_commit(cluster.connect("shop"), outcomes, [[99, 101], [102, 98]])


run_case(check)
