"""In a block that has only read `SELECT *`, the description of a new statement gets 40001 after another session's ADD COLUMN.

In PostgreSQL the DDL waits, and the block succeeds. A description is final, so it needs the latest schema, under which the block's
replay gives another result. CONTROL=1 sends the statement as a simple query.
"""
import asyncio

import asyncpg

from cluster import IS_CONTROL, Cluster, run_case


async def describe_after_ddl(url: str) -> str | None:
    reader, migrator = await asyncpg.connect(url), await asyncpg.connect(url)
    await migrator.execute("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
    await reader.execute("BEGIN")
    await reader.execute("SELECT * FROM item")
    await migrator.execute("ALTER TABLE item ADD COLUMN color text")
    try:
        await (reader.execute if IS_CONTROL else reader.fetch)("SELECT now()")
    except asyncpg.SerializationError:
        return "the description got 40001"
    return None


def check() -> str | None:
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        return asyncio.run(describe_after_ddl(cluster.get_url("shop")))


run_case(check)
