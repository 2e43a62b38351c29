"""asyncpg's binary COPY succeeds on a connection that alternates between two temporary tables, which share an OID (docs/writes.md).

The control uses permanent tables.
"""
import asyncio

import asyncpg
from cluster import Cluster, IS_CONTROL, run_case

STAGING_TABLES = [("new_users", "id int, name text", (1, "Ann")), ("new_prices", "id int, amount bigint", (1, 42))]


async def load_batches(url):
    connection, failures = await asyncpg.connect(url), []
    for round_index in range(3):
        for name, columns, record in STAGING_TABLES:
            try:
                async with connection.transaction():
                    await connection.execute(f"CREATE {'' if IS_CONTROL else 'TEMP'} TABLE {name} ({columns})")
                    await connection.copy_records_to_table(name, records=[record])
                    await connection.execute(f"DROP TABLE {name}")
            except asyncpg.FeatureNotSupportedError as error:
                failures.append(f"round {round_index}: {error.message}")
    return "; ".join(failures) or None


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        return asyncio.run(load_batches(cluster.get_url("shop")))


run_case(check)
