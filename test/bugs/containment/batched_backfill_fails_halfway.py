"""On the default budget, a lone backfill that commits every 1,000 rows is slowed, and finishes.

Each batch costs about 2,600 RU, most of it in the commit. The control has batches of 250 rows.
"""
import psycopg
from cluster import IS_CONTROL, Cluster, run_case

ROW_COUNT, BATCH_SIZE = 80_000, 250 if IS_CONTROL else 1000


def check():
    with Cluster() as cluster:
        cluster.create_database("shop", {})
        connection = cluster.connect("shop")
        connection.execute("CREATE TABLE items (id int PRIMARY KEY, description text)")
        try:
            connection.execute(f"""DO $$ BEGIN FOR first_id IN 1..{ROW_COUNT} BY {BATCH_SIZE} LOOP
                INSERT INTO items SELECT generate_series(first_id, first_id + {BATCH_SIZE - 1}), repeat('x', 2000);
                COMMIT;
            END LOOP; END $$""")
        except psycopg.errors.ConfigurationLimitExceeded as error:
            last_id = connection.execute("SELECT id FROM items ORDER BY id DESC LIMIT 1").fetchone()[0]
            return f"the backfill got 53400 ({error.diag.message_hint}) after {last_id} of {ROW_COUNT} rows"
    return None


run_case(check)
