"""Promise: an acknowledged row is not replaced by another INSERT of its primary key.

An interactive block inserts 10,000 rows, and loses its locks because the home leader is killed. Another connection inserts one of those keys. The block
then rewrites the table and commits. With CONTROL=1, the block inserts only 10 rows.
"""
from background_statement import execute_statement
from cluster import Cluster, IS_CONTROL, run_case

ROW_COUNT = 10 if IS_CONTROL else 10_000


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        migration, application = cluster.connect("shop", 0), cluster.connect("shop", 1)
        migration.execute("CREATE TABLE item (id int PRIMARY KEY, source text, price int)")
        migration.execute("BEGIN")
        migration.execute(f"INSERT INTO item SELECT g, 'migration', 1 FROM generate_series(1, {ROW_COUNT}) g")
        leader_id = cluster.call_admin("GET", "/v1/databases/shop/ranges")[1]["ranges"][0]["leader_node_id"]
        leader = next(node for node in cluster.get_nodes("storage") if node["node_id"] == leader_id)
        cluster.kill_node(leader)
        cluster.restart_node(leader)
        application.execute("SET lock_timeout = '5s'")
        insert_outcome = execute_statement(application, "INSERT INTO item VALUES (5, 'app', 1)")
        outcomes = [execute_statement(migration, statement) for statement in ("ALTER TABLE item ALTER price TYPE numeric", "COMMIT")]
        sources = application.execute("SELECT source FROM item WHERE id = 5").fetchall()
        print(f"application: {insert_outcome}; migration: {outcomes}; rows of key 5: {sources}")
        if insert_outcome == "INSERT 0 1" and sources != [("app",)]:
            return f"the acknowledged row (5, 'app') was replaced by {sources}"


run_case(check)
