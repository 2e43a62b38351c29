"""Promise: blocks are replayed after a failover, and COMMIT fails only for a conflicting write.

A migration alters a sequence, and the home range's leader is killed before its COMMIT. No other client is connected.
With CONTROL=1, no node is killed.
"""
from cluster import Cluster, IS_CONTROL, run_case
from sequence_steps import execute_statement, kill_and_restart_home_leader


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        migrator = cluster.connect("shop")
        migrator.execute("CREATE TABLE item (id serial PRIMARY KEY)")
        migrator.execute("BEGIN")
        migrator.execute("ALTER SEQUENCE item_id_seq AS bigint")
        if not IS_CONTROL:
            kill_and_restart_home_leader(cluster, "shop")
        if (outcome := execute_statement(migrator, "COMMIT")) != "COMMIT":
            return f"expected COMMIT, got {outcome}"


run_case(check)
