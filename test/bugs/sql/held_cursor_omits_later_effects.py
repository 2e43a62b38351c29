"""A held cursor whose function has no effect at DECLARE is computed there, so the writes that it has at FETCH or COMMIT in PostgreSQL never happen.

CONTROL=1 inserts the subscriber before DECLARE.
"""
from cluster import IS_CONTROL, Cluster, run_case


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        block = cluster.connect("shop")
        block.execute("""CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES (1), (2); CREATE TABLE subscribers (id int); CREATE TABLE outbox (id int);
            CREATE FUNCTION notify_subscribers(item_id int) RETURNS int LANGUAGE plpgsql AS $$
            BEGIN INSERT INTO outbox SELECT item_id FROM subscribers; RETURN item_id; END $$""")
        statements = ["DECLARE export NO SCROLL CURSOR WITH HOLD FOR SELECT notify_subscribers(id) FROM items", "INSERT INTO subscribers VALUES (1)"]
        for statement in ["BEGIN", *(reversed(statements) if IS_CONTROL else statements), "FETCH ALL export", "COMMIT"]:
            block.execute(statement)
        row_count = block.execute("SELECT count(*) FROM outbox").fetchone()[0]
        if row_count != 2:
            return f"outbox has {row_count} rows after COMMIT, expected 2"


run_case(check)
