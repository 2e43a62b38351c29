"""Promise: after a migration commits, new connections run the function body and row type that it has defined.

Each migration writes a row, which queues a deferred constraint trigger, and then changes the schema. CONTROL=1 leaves
out that write. A migration that is refused with 55006, as PostgreSQL refuses the ALTER TABLE, passes.
"""
import psycopg

from cluster import Cluster, IS_CONTROL, run_case


def check_replaced_function(cluster):
    cluster.create_database("replaced")
    with cluster.connect("replaced") as connection:
        connection.execute("""
            CREATE TABLE entries (id int PRIMARY KEY, amount int);
            CREATE FUNCTION check_entry() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NULL; END $$;
            CREATE CONSTRAINT TRIGGER check_entry AFTER INSERT ON entries DEFERRABLE INITIALLY DEFERRED
            FOR EACH ROW EXECUTE FUNCTION check_entry()""")
        with connection.transaction():
            if not IS_CONTROL:
                connection.execute("INSERT INTO entries VALUES (1, 5)")
            connection.execute("""
                CREATE OR REPLACE FUNCTION check_entry() RETURNS trigger LANGUAGE plpgsql AS $$
                BEGIN IF NEW.amount < 0 THEN RAISE 'negative amount'; END IF; RETURN NULL; END $$""")
    for query_index in range(2):
        with cluster.connect("replaced", query_index) as connection:
            try:
                connection.execute("INSERT INTO entries VALUES (%s, -5)", [10 + query_index])
            except psycopg.errors.RaiseException:
                continue
            yield f"query node {query_index} ran the replaced trigger body and committed a negative amount"


def check_dropped_column(cluster):
    cluster.create_database("altered")
    with cluster.connect("altered") as connection:
        connection.execute("""
            CREATE TABLE transfers (id int PRIMARY KEY, legacy_code int, account_id int, amount int, fee int);
            CREATE TABLE postings (transfer_id int, account_id int, amount int);
            CREATE FUNCTION post_transfer() RETURNS trigger LANGUAGE plpgsql AS $$
            BEGIN INSERT INTO postings VALUES (NEW.id, NEW.account_id, NEW.amount); RETURN NULL; END $$;
            CREATE CONSTRAINT TRIGGER post_transfer AFTER INSERT ON transfers DEFERRABLE INITIALLY DEFERRED
            FOR EACH ROW EXECUTE FUNCTION post_transfer()""")
        try:
            with connection.transaction():
                if not IS_CONTROL:
                    connection.execute("INSERT INTO transfers VALUES (1, 0, 7, 100, 1)")
                connection.execute("ALTER TABLE transfers DROP COLUMN legacy_code")
        except psycopg.errors.ObjectInUse:
            return
    for query_index in range(2):
        with cluster.connect("altered", query_index) as connection:
            transfer_id = 10 + query_index
            try:
                connection.execute("INSERT INTO transfers (id, account_id, amount, fee) VALUES (%s, 7, 500, 2)", [transfer_id])
            except psycopg.Error as error:
                yield f"query node {query_index} failed an insert with {error.sqlstate}"
                continue
            posting = connection.execute("SELECT account_id, amount FROM postings WHERE transfer_id = %s", [transfer_id]).fetchone()
            if posting != (7, 500):
                yield f"query node {query_index} stored (account_id, amount) = {posting}, expected (7, 500)"


def check():
    with Cluster() as cluster:
        return "; ".join([*check_replaced_function(cluster), *check_dropped_column(cluster)])


run_case(check)
