"""DDL on a referenced table waits for a pipeline of inserts that is too long to be executed again (docs/transactions.md).

The control adds the column to an unrelated table.
"""
import asyncio

import asyncpg

from cluster import Cluster, IS_CONTROL, run_case

ROW_COUNT = 8000


async def load_during_migration(url):
    loader, migrator = await asyncpg.connect(url), await asyncpg.connect(url)
    await migrator.execute("""
        CREATE TABLE customer (id int PRIMARY KEY); INSERT INTO customer VALUES (1); CREATE TABLE unrelated (id int);
        CREATE SEQUENCE progress; CREATE TABLE purchase (id bigint PRIMARY KEY, customer_id int REFERENCES customer)""")
    await migrator.execute("SELECT nextval('progress')")
    load = asyncio.create_task(loader.executemany("INSERT INTO purchase VALUES (nextval('progress'), $1)", [(1,)] * ROW_COUNT))
    while not load.done() and await migrator.fetchval("SELECT last_value FROM progress") < ROW_COUNT // 2:
        await asyncio.sleep(0.01)
    await migrator.execute(f"ALTER TABLE {'unrelated' if IS_CONTROL else 'customer'} ADD COLUMN nickname text")
    try:
        await load
    except asyncpg.SerializationError as error:
        return f"expected {ROW_COUNT} inserted rows, got 40001: {error}"


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        return asyncio.run(load_during_migration(cluster.get_url("shop")))


run_case(check)
