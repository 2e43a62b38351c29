"""Promises S3 and S5: a writer waits for a migration, and then stores the value that PostgreSQL stores.

asyncpg first describes an INSERT while a migration from real to numeric is open, and gets the parameter type real. That execution,
and each later one of its cached statement, stores 1234570 for 1234567.89. CONTROL=1 commits the migration before the INSERT is sent.
"""
import asyncio
import decimal

import asyncpg

from cluster import Cluster, IS_CONTROL, run_case

AMOUNT = decimal.Decimal("1234567.89")
ROW_COUNT = 3


async def read_stored_amounts(url):
    migration, client = await asyncpg.connect(url, ssl=False), await asyncpg.connect(url, ssl=False)
    await migration.execute("DROP TABLE IF EXISTS payment; CREATE TABLE payment (id int PRIMARY KEY, amount real)")
    await migration.execute("BEGIN; ALTER TABLE payment ALTER amount TYPE numeric")
    commit_task = asyncio.create_task(migration.execute("SELECT pg_sleep(0.5); COMMIT"))
    if IS_CONTROL:
        await commit_task
    for payment_id in range(ROW_COUNT):
        await client.execute("INSERT INTO payment VALUES ($1, $2)", payment_id, AMOUNT)
        await commit_task
    return [amount for (amount,) in await migration.fetch("SELECT amount::text FROM payment ORDER BY id")]


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        if (amounts := asyncio.run(read_stored_amounts(cluster.get_url("shop")))) != [str(AMOUNT)] * ROW_COUNT:
            return f"stored {amounts}, expected {AMOUNT} in each row"


run_case(check)
