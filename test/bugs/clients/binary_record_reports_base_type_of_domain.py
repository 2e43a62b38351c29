"""asyncpg reads a row value that has a field of a domain type, whose binary format is PostgreSQL's (docs/types.md).

The driver compares the OID before each field with pg_attribute. The control's field has the base type.
"""
import asyncio

import asyncpg

from cluster import Cluster, IS_CONTROL, run_case


async def read_row(url):
    connection = await asyncpg.connect(url)
    await connection.execute(f"""
        CREATE DOMAIN quantity AS int CHECK (VALUE > 0);
        CREATE TABLE item (id int PRIMARY KEY, stock {"int" if IS_CONTROL else "quantity"});
        INSERT INTO item VALUES (1, 5)""")
    try:
        row = await connection.fetchval("SELECT item FROM item")
    except asyncpg.OutdatedSchemaCacheError as error:
        return f"expected the row (1, 5), got: {error}"
    return None if tuple(row) == (1, 5) else f"expected the row (1, 5), got {row}"


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        return asyncio.run(read_row(cluster.get_url("shop")))


run_case(check)
