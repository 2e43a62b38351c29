"""A binary COPY that starts during ALTER COLUMN TYPE stores its values, or fails with 0A000 (docs/writes.md).

asyncpg's copy_records_to_table chooses its encoders from the description of a SELECT, which does not wait for the migration.
The control starts the COPY after the migration's commit.
"""
import asyncio

import asyncpg

from cluster import Cluster, IS_CONTROL, run_case

TYPE_CHANGES = [("bigint", "double precision"), ("integer", "real"), ("double precision", "bigint")]


async def copy_during_migration(url, old_type, new_type):
    migrator, loader = await asyncpg.connect(url), await asyncpg.connect(url)
    await migrator.execute(f"DROP TABLE IF EXISTS reading; CREATE TABLE reading (id int PRIMARY KEY, amount {old_type})")
    await migrator.execute(f"BEGIN; ALTER TABLE reading ALTER amount TYPE {new_type}")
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
    return None if stored_text == "42" else f"{old_type} to {new_type}: COPY of 42 stored {stored_text}"


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        violations = [asyncio.run(copy_during_migration(cluster.get_url("shop"), *change)) for change in TYPE_CHANGES]
        return "; ".join(filter(None, violations))


run_case(check)
