"""Promise (docs/schema.md): after `range recover`, a new column is NULL in every existing row, and a new enum label is in none.

A database spans several ranges on five nodes. The survivor of its home range has missed a migration and its backfill, which the other ranges keep.
After the recovery, other migrations get the IDs of the lost column and label. CONTROL=1 leaves out the lost migration.
"""
import psycopg

from cluster import IS_CONTROL, run_case
from split_database_steps import create_split_database, find_nodes, make_cluster, recover_from_survivor


def run_query(cluster, query):
    try:
        return cluster.connect("shop").execute(query).fetchall()
    except psycopg.Error as error:
        return f"{error.sqlstate}: {error}"


def check():
    with make_cluster() as cluster:
        survivor, *lost_nodes = find_nodes(cluster, create_split_database(cluster)[0])
        cluster.kill_node(survivor)
        if not IS_CONTROL:
            with cluster.connect("shop") as connection:
                connection.execute("ALTER TABLE item ADD secret text, ADD note text")
                connection.execute("ALTER TYPE state ADD VALUE 'paid'")
                connection.execute("UPDATE item SET secret = 'token-' || id, note = 'abc', state = 'paid' WHERE id % 100 = 0")
        recover_from_survivor(cluster, survivor, lost_nodes)
        print("before the new migrations:", run_query(cluster, "SELECT state::text, count(*) FROM item GROUP BY 1"))
        with cluster.connect("shop") as connection:
            connection.execute("ALTER TABLE item ADD nickname text, ADD credit int NOT NULL DEFAULT 0")
            connection.execute("ALTER TYPE state ADD VALUE 'refunded'")
        results = [run_query(cluster, query) for query in [
            "SELECT count(nickname), max(nickname) FROM item", "SELECT count(*), max(credit) FROM item WHERE credit <> 0", "SELECT count(*) FROM item WHERE state = 'refunded'"]]
        if results != [[(0, None)], [(0, None)], [(0,)]]:
            return f"the new text column, int column and label give {results}; `db check` gives {cluster.call_admin('POST', '/v1/databases/shop/check-indexes')[1]}"


run_case(check)
