"""A binary COPY that starts during a migration which rebuilds its table stores its values, or fails with 0A000 (docs/writes.md).

The control starts the COPY after the migration's commit.
"""
import asyncio

import asyncpg
from cluster import Cluster, IS_CONTROL, run_case

MIGRATION = """BEGIN; CREATE TABLE new_reading (id int PRIMARY KEY, amount double precision); INSERT INTO new_reading SELECT * FROM reading;
    DROP TABLE reading; ALTER TABLE new_reading RENAME TO reading"""


async def copy_during_migration(url):
    migrator, loader = await asyncpg.connect(url), await asyncpg.connect(url)
    await migrator.execute("CREATE TABLE reading (id int PRIMARY KEY, amount bigint)")
    await migrator.execute(MIGRATION)
    if IS_CONTROL:
        await migrator.execute("COMMIT")
    copy = asyncio.create_task(loader.copy_records_to_table("reading", records=[(1, 42)]))
    await asyncio.sleep(0.5)
    await migrator.execute("COMMIT")
    try:
        await copy
    except asyncpg.FeatureNotSupportedError:
        return None
    stored_text = await migrator.fetchval("SELECT amount::text FROM reading")
    return None if stored_text == "42" else f"COPY of 42 stored {stored_text}"


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        return asyncio.run(copy_during_migration(cluster.get_url("shop")))


run_case(check)
