"""A connection that has only called asyncpg's prepare() counts as idle in a transaction, and is closed.

The timeout is shortened from its default of 5 minutes. PostgreSQL 17 keeps the connection. The control executes the statement before the pause.
"""
import asyncio

import asyncpg

from cluster import IS_CONTROL, Cluster, run_case


async def prepare_and_pause(url):
    connection = await asyncpg.connect(url, server_settings={"idle_in_transaction_session_timeout": "1000"})
    statement = await connection.prepare("SELECT 1")
    if IS_CONTROL:
        await statement.fetch()
    await asyncio.sleep(2)
    if connection.is_closed():
        return "the server closed a connection that had executed no statement"
    await statement.fetch()
    await connection.close()


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        return asyncio.run(prepare_and_pause(cluster.get_url("shop")))


run_case(check)
