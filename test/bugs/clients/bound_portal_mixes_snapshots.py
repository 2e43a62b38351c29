"""A READ ONLY block whose first query is a bound portal sees half of a migration that commits before the portal's first Execute.

asyncpg's cursor() only binds. A migration then moves rows from `item` to `archive` and truncates `item`, in one transaction. The block
sees them in both tables. After another migration, which drops an index and updates its column, the portal returns a row with its old
value, and the block's next query returns it with the new one.

Promise: docs/sql.md says that every transaction is serializable, and that a READ ONLY block keeps the schema and the rows of its first query.
Cause: starting the portal sets hasQueried before DescribeStatement has marked any statement of the block as read-only, and later ones
inherit that mark. The block therefore locks and advances its snapshot, while pinSnapshot stops storage from comparing its catalog.
That holds whether a Sync or another statement starts the portal.
CONTROL=1 runs another query of the block before the Bind.
"""
import asyncio

import asyncpg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """CREATE TABLE item (id int PRIMARY KEY, price int); CREATE INDEX by_price ON item (price); INSERT INTO item VALUES (1, 10), (2, 20);
CREATE TABLE archive (id int PRIMARY KEY, price int)"""
# Each has a migration, the block's next query, and the rows of the portal and of that query before and after the migration.
SCENARIOS = (
    ("INSERT INTO archive TABLE item; TRUNCATE item", "TABLE archive ORDER BY id", (([(1, 10)], []), ([], [(1, 10), (2, 20)]))),
    ("DROP INDEX by_price; UPDATE item SET price = price + 1", "SELECT * FROM item WHERE id = 1", (([(1, 10)], [(1, 10)]), ([], [(1, 11)]))))


async def read_around_migration(url, migration, query):
    reader, migrator = await asyncpg.connect(url), await asyncpg.connect(url)
    await migrator.execute(SCHEMA)
    async with reader.transaction(isolation="serializable", readonly=True):
        if IS_CONTROL:
            await reader.execute("SELECT 1")
        cursor = await reader.cursor("SELECT * FROM item WHERE price = 10")
        await migrator.execute(migration)
        return [tuple(row) for row in await cursor.fetch(10)], [tuple(row) for row in await reader.fetch(query)]


def check():
    violations = []
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        for index, (migration, query, expected) in enumerate(SCENARIOS):
            cluster.create_database(f"shop_{index}", budget={})
            actual = asyncio.run(read_around_migration(cluster.get_url(f"shop_{index}"), migration, query))
            if actual not in expected:
                violations.append(f"after {migration}: expected one of {expected}, got {actual}")
    return "; ".join(violations) or None


run_case(check)
