"""A type does not get the OID of one that its connection has rolled back (docs/schema.md).

asyncpg caches its codecs by OID, and would store a composite value's fields in each other's positions. The control omits the rollback.
"""
import asyncio

import asyncpg

from cluster import Cluster, IS_CONTROL, run_case

POSITION = {"latitude": 52, "longitude": 13}


async def migrate(connection, fields):
    await connection.execute(f"CREATE TYPE coordinates AS ({fields}); CREATE TABLE place (location coordinates)")
    await connection.execute("INSERT INTO place VALUES ($1)", POSITION)


async def store_position(url):
    connection = await asyncpg.connect(url, statement_cache_size=0)
    if not IS_CONTROL:
        await connection.execute("BEGIN")
        await migrate(connection, "longitude int, latitude int")
        await connection.execute("ROLLBACK")
    await migrate(connection, "latitude int, longitude int")
    stored = dict(await connection.fetchrow("SELECT (location).* FROM place"))
    return None if stored == POSITION else f"inserted {POSITION}, stored {stored}"


def check():
    with Cluster() as cluster:
        cluster.create_database("atlas")
        return asyncio.run(store_position(cluster.get_url("atlas")))


run_case(check)
