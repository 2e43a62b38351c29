"""Promise: a foreign key holds under races.

In a split database, a block inserts a child while the commit that inserts its parent is in progress. The leader of the home range is
then killed, the parent is deleted, and only after that the block commits. With CONTROL=1, the parent is committed before the
child's INSERT starts.
"""
import time

from background_statement import BackgroundStatement, execute_statement
from cluster import Cluster, IS_CONTROL, run_case, wait_until
from helpers import wait_until_replicated

BLOCK_COUNT = 30


def list_ranges(cluster):
    return cluster.call_admin("GET", "/v1/databases/shop/ranges")[1]["ranges"]


def kill_and_restart_home_leader(cluster):
    leader_id = list_ranges(cluster)[0]["leader_node_id"]
    leader = next(node for node in cluster.get_nodes("storage") if node["node_id"] == leader_id)
    cluster.kill_node(leader)
    cluster.restart_node(leader)


def check():
    with Cluster("--max-range-bytes", "256KiB") as cluster:
        wait_until_replicated(cluster)
        cluster.create_database("shop")
        other = cluster.connect("shop", 1)
        other.execute("""
            CREATE TABLE filler (id int PRIMARY KEY, body text);
            CREATE TABLE parent (id int PRIMARY KEY);
            CREATE TABLE child (id int PRIMARY KEY, parent_id int REFERENCES parent);
            CREATE INDEX ON child (parent_id);
            INSERT INTO filler SELECT g, repeat(md5(g::text), 30) FROM generate_series(1, 400) g""")
        wait_until(lambda: len(list_ranges(cluster)) > 1, description="a split of the database")
        time.sleep(2)
        inserters = {}
        for parent_id in range(1, 400):
            inserter = cluster.connect("shop", 0)
            inserter.execute("BEGIN")
            parent_insert = BackgroundStatement(other, f"INSERT INTO parent VALUES ({parent_id})")
            parent_insert.wait_for_outcome(10 if IS_CONTROL else parent_id % 8 / 4000)
            if execute_statement(inserter, f"INSERT INTO child VALUES ({parent_id}, {parent_id})") == "INSERT 0 1":
                inserters[parent_id] = inserter
            else:
                inserter.close()
            parent_insert.wait_for_outcome(10)
            if len(inserters) == BLOCK_COUNT:
                break
        kill_and_restart_home_leader(cluster)
        other.execute("SET lock_timeout = '5s'")
        print("DELETE FROM parent:", execute_statement(other, "DELETE FROM parent"))
        time.sleep(1)
        outcomes = [execute_statement(inserter, "COMMIT") for inserter in inserters.values()]
        print({outcome: outcomes.count(outcome) for outcome in outcomes})
        orphans = other.execute("SELECT parent_id FROM child WHERE NOT EXISTS (SELECT FROM parent WHERE id = parent_id)").fetchall()
        if orphans:
            return f"{len(orphans)} of {len(inserters)} blocks committed a child whose parent had been deleted a second earlier"


run_case(check)
