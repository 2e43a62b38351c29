"""Promise: a deadlock victim whose client has seen an outdated sequence value or clock reading gets 40P01, and stores nothing.

A block debits an account that has an audit trigger, and inserts two constant rows with RETURNING id into each of three tables. It is then a deadlock
victim. CONTROL=1 has two tables.
"""

from background_statement import BackgroundStatement
from cluster import IS_CONTROL, Cluster, run_case
from deadlock_outcome import verify_single_commit

SCHEMA = """
CREATE TABLE account (id int PRIMARY KEY, balance int);
INSERT INTO account VALUES (1, 100), (2, 100);
CREATE TABLE audit (id serial PRIMARY KEY, content text);
CREATE FUNCTION write_audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO audit (content) VALUES (NEW::text); RETURN NEW; END $$"""
TABLES = ["transfer", "fee"] if IS_CONTROL else ["transfer", "fee", "receipt"]


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        connections = cluster.connect("shop", 0), cluster.connect("shop", 1)
        connections[0].execute(SCHEMA)
        for table in TABLES:
            connections[0].execute(f"CREATE TABLE {table} (id serial PRIMARY KEY, amount int)")
        connections[0].execute("CREATE TRIGGER audit AFTER UPDATE ON account FOR EACH ROW EXECUTE FUNCTION write_audit()")
        for account_id, connection in enumerate(connections, 1):
            connection.execute("BEGIN")
            connection.execute(f"UPDATE account SET balance = balance - {account_id} WHERE id = {account_id}")
            for table in TABLES * 2:
                connection.execute(f"INSERT INTO {table} (amount) VALUES ({account_id}) RETURNING id")
        for table in TABLES:
            cluster.connect("shop").execute(f"INSERT INTO {table} (amount) VALUES (0)")
        statements = [
            BackgroundStatement(connection, f"UPDATE account SET balance = balance + {account_id} WHERE id = {3 - account_id}; COMMIT")
            for account_id, connection in enumerate(connections, 1)]
        outcomes = [statement.wait_for_outcome(30) for statement in statements]
        return verify_single_commit(cluster.connect("shop"), outcomes, [[99, 101], [102, 98]])


run_case(check)
