"""Runs a query in a role's READ ONLY block, after a change that follows the block's first query."""
import psycopg

SCHEMA = """
CREATE ROLE member; GRANT member TO CURRENT_USER; ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO member;
CREATE TABLE settings (id int); CREATE TYPE state AS ENUM ('open');
CREATE TABLE note (id int PRIMARY KEY, tenant int, state state, body text); INSERT INTO note VALUES (1, 1, 'open', 'text');
"""


def list_query_results(cluster, variants, changes_before_block=False):
    """Returns the rows or the SQLSTATE for each (setup, change, query) of variants."""
    results = []
    for index, (setup, change, query) in enumerate(variants):
        cluster.create_database(f"shop{index}")
        with cluster.connect(f"shop{index}") as owner, cluster.connect(f"shop{index}") as reader:
            owner.execute(SCHEMA + setup)
            if changes_before_block:
                owner.execute(change)
            reader.execute("BEGIN READ ONLY; SET LOCAL ROLE member; TABLE settings")
            if not changes_before_block:
                owner.execute(change)
            try:
                results.append(reader.execute(query).fetchall())
            except psycopg.Error as error:
                results.append(error.sqlstate)
            reader.execute("ROLLBACK")
    return results
