"""The debt of an expensive statement does not refuse asyncpg's first read by key.

The row has an array of an enum, so asyncpg first runs its recursive query on the catalog. The control reads only the integer column.
"""
import asyncio

import asyncpg

from cluster import IS_CONTROL, Cluster, run_case
from debt_steps import create_shop, run_expensive_texts


async def read_item(url: str) -> str | None:
    connection = await asyncpg.connect(url)
    try:
        await connection.fetchrow(f"SELECT {'id' if IS_CONTROL else '*'} FROM item WHERE id = $1", 1)
    except asyncpg.ConfigurationLimitExceededError as error:
        return f"the read by key got 53400: {error}"
    finally:
        await connection.close()


def check() -> str | None:
    with Cluster("--query-nodes", "1") as cluster:
        run_expensive_texts(create_shop(cluster), 1)
        return asyncio.run(read_item(cluster.get_url("shop")))


run_case(check)
