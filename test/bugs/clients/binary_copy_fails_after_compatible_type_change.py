"""asyncpg's copy_records_to_table works with its cached description after ALTER COLUMN from timestamp to timestamptz (docs/writes.md).

The control reconnects.
"""
import asyncio
import datetime

import asyncpg
from cluster import Cluster, IS_CONTROL, run_case

RECORDS = [(datetime.datetime(2020, 1, 1),)]


async def count_failed_copies(url):
    connection = await asyncpg.connect(url)
    await connection.execute("CREATE TABLE event (created_at timestamp)")
    await connection.copy_records_to_table("event", records=RECORDS)
    await connection.execute("ALTER TABLE event ALTER created_at TYPE timestamptz")
    if IS_CONTROL:
        await connection.close()
        connection = await asyncpg.connect(url)
    failure_count = 0
    for _ in range(3):
        try:
            await connection.copy_records_to_table("event", records=RECORDS)
        except asyncpg.FeatureNotSupportedError:
            failure_count += 1
    await connection.close()
    return failure_count


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        failure_count = asyncio.run(count_failed_copies(cluster.get_url("shop")))
        return f"{failure_count} of 3 COPY statements got 0A000" if failure_count else None


run_case(check)
