"""In PostgreSQL, a portal has the snapshot and the table locks of its Bind. Another session's TRUNCATE must not empty it.

asyncpg's cursor() only binds. CONTROL=1 runs another statement of the block before the TRUNCATE, which starts the portal.
"""
import asyncio
import contextlib

import asyncpg

from cluster import IS_CONTROL, Cluster, run_case


async def fetch_after_truncate(url: str) -> str | None:
    reader, migrator = await asyncpg.connect(url), await asyncpg.connect(url)
    await migrator.execute("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1); SET lock_timeout = '2s'")
    async with reader.transaction():
        cursor = await reader.cursor("SELECT id FROM item")
        if IS_CONTROL:
            await reader.execute("SELECT 1")
        with contextlib.suppress(asyncpg.LockNotAvailableError):
            await migrator.execute("TRUNCATE item")
        ids = [row["id"] for row in await cursor.fetch(2)]
    return None if ids == [1] else f"expected the ids [1], got {ids}"


def check() -> str | None:
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        return asyncio.run(fetch_after_truncate(cluster.get_url("shop")))


run_case(check)
