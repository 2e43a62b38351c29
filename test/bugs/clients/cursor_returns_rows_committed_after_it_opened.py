"""A cursor omits the rows that are committed after it opened, also if its result exceeds what it reads ahead (docs/sql.md, Cursors).

A job inserts one renewal per row through a second connection, and must not fetch its own renewals. The control's block is READ ONLY.
"""
import asyncio

import asyncpg

from cluster import Cluster, IS_CONTROL, run_case

ROW_COUNT, RENEWAL_INTERVAL = 20_000, 1000


async def renew_subscriptions(url):
    reader, writer = await asyncpg.connect(url), await asyncpg.connect(url)
    await writer.execute(f"""
        CREATE TABLE subscription (id serial PRIMARY KEY, is_due bool, previous_id int, notes text DEFAULT repeat('x', 300));
        INSERT INTO subscription (is_due) SELECT n % {RENEWAL_INTERVAL} = 1 AND n < {ROW_COUNT // 4} FROM generate_series(1, {ROW_COUNT}) n""")
    fetched_count = 0
    async with reader.transaction(isolation="repeatable_read", readonly=IS_CONTROL):
        async for row in reader.cursor("SELECT * FROM subscription ORDER BY id"):
            fetched_count += 1
            if row["is_due"]:
                await writer.execute("INSERT INTO subscription (is_due, previous_id) VALUES (true, $1)", row["id"])
    renewal_count = await writer.fetchval("SELECT count(previous_id) FROM subscription")
    expected_count = ROW_COUNT // 4 // RENEWAL_INTERVAL
    if (fetched_count, renewal_count) != (ROW_COUNT, expected_count):
        return f"expected {ROW_COUNT} fetched rows and {expected_count} renewals, got {fetched_count} and {renewal_count}"


def check():
    with Cluster() as cluster:
        cluster.create_database("billing")
        return asyncio.run(renew_subscriptions(cluster.get_url("billing")))


run_case(check)
