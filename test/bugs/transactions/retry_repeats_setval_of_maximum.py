"""Promise: a setval takes effect once, and sequence values are unique.

One query sets a sequence to its table's highest ID, and then waits for a row lock. Meanwhile a client inserts a row, and
takes one more value. The query is retried, finds a higher maximum, and moves the sequence back to it.
With CONTROL=1, the client calls nextval in place of the insert, so the maximum stays the same.
"""
from cluster import Cluster, IS_CONTROL, run_case
from sequence_steps import fetch_value, start_statement

NEXTVAL = "SELECT nextval('item_id_seq')"


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        holder, importer, client = (cluster.connect("shop", index % 2) for index in range(3))
        client.execute("""
            CREATE TABLE item (id serial PRIMARY KEY); INSERT INTO item SELECT generate_series(1, 10);
            CREATE TABLE progress (id int PRIMARY KEY, step int); INSERT INTO progress VALUES (1, 0)""")
        holder.execute("BEGIN; UPDATE progress SET step = step + 1")
        script = start_statement(importer, "SELECT setval('item_id_seq', max(id)) FROM item; UPDATE progress SET step = step + 1")
        values = [fetch_value(client, NEXTVAL if IS_CONTROL else "INSERT INTO item DEFAULT VALUES RETURNING id"), fetch_value(client, NEXTVAL)]
        holder.execute("COMMIT")
        outcome = script.result(20)
        values.append(fetch_value(client, NEXTVAL))
        if len(set(values)) != len(values):
            return f"expected unique values after one setval ({outcome}), got {values}"


run_case(check)
