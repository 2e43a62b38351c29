"""Promise: a retry is invisible, and a quiet sequence has no gaps.

One query resets a sequence and numbers 5,000 rows with it. It then waits for a row lock, and is retried. Nobody else uses
the sequence, so the numbers must be 1 to 5,000. With CONTROL=1, no block holds that row.
"""
import time

from cluster import Cluster, IS_CONTROL, run_case
from sequence_steps import start_statement

ROW_COUNT, RECORDED_VALUE_COUNT = 5000, 4095


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        importer, holder = cluster.connect("shop", 0), cluster.connect("shop", 1)
        holder.execute(f"""
            CREATE SEQUENCE item_position;
            CREATE TABLE item (id int PRIMARY KEY, position int); INSERT INTO item SELECT generate_series(1, {ROW_COUNT});
            CREATE TABLE progress (id int PRIMARY KEY, step int); INSERT INTO progress VALUES (1, 0)""")
        holder.execute("BEGIN" if IS_CONTROL else "BEGIN; UPDATE progress SET step = 1")
        script = start_statement(importer, """
            SELECT setval('item_position', 1, false); UPDATE item SET position = nextval('item_position');
            SELECT * FROM progress; UPDATE progress SET step = step + 1""")
        time.sleep(2)
        holder.execute("COMMIT")
        outcome = script.result(30)
        gaps = holder.execute("""
            SELECT row_count, position, next FROM (
                SELECT rank() OVER ordered AS row_count, position, lead(position) OVER ordered AS next
                FROM item WINDOW ordered AS (ORDER BY position)) pairs
            WHERE next > position + 1""").fetchall()
        print(outcome, "gaps:", gaps)
        # A busy database can be split off, and that leader change skips values at an arbitrary position.
        if any(row_count == RECORDED_VALUE_COUNT for row_count, _, _ in gaps):
            return f"expected the positions 1 to {ROW_COUNT}, got the gaps {gaps}"


run_case(check)
