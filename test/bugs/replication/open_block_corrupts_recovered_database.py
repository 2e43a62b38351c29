"""Promise (docs/operations.md): after `range recover`, open transactions run again, or get 40001. Indexes equal their tables.

Each database has one range, and a block that has written on top of a commit which `range recover` then discards. The blocks commit afterwards.
CONTROL=1 rolls them back.
"""
import psycopg

from cluster import Cluster, IS_CONTROL, run_case
from operator_steps import recover_unavailable_ranges, wait_until_leaderless, wait_until_replicated

# By database: the setup, the lost commit, the block, a later migration, and a query that must return no row.
SCENARIOS = {
    "stale_index": ("CREATE TABLE t (id int PRIMARY KEY, email text UNIQUE); INSERT INTO t VALUES (1, 'a')", "UPDATE t SET email = 'b'",
                    "UPDATE t SET email = 'c' WHERE id = 1", "", "SELECT email FROM t WHERE email = 'a' EXCEPT SELECT email || '' FROM t WHERE id = 1"),
    "orphan": ("CREATE TABLE p (id int PRIMARY KEY); CREATE TABLE c (id int REFERENCES p)", "INSERT INTO p VALUES (1)",
               "INSERT INTO c VALUES (1)", "", "TABLE c EXCEPT TABLE p"),
    "duplicate": ("CREATE TABLE t (id int PRIMARY KEY, email text UNIQUE); INSERT INTO t VALUES (1, 'a')", "DELETE FROM t",
                  "INSERT INTO t VALUES (2, 'a')", "", "SELECT email || '' FROM t GROUP BY 1 HAVING count(*) > 1"),
    "lost_table": ("CREATE TABLE t (id int)", "CREATE TABLE token (id int PRIMARY KEY, secret text)",
                   "INSERT INTO token VALUES (1, 'secret')", "CREATE TABLE post (id int PRIMARY KEY, title text)", "TABLE post"),
}


def check():
    with Cluster("--query-nodes", "1", "--ranges-per-node=-1") as cluster:
        wait_until_replicated(cluster)
        survivor, *lost_nodes = cluster.get_nodes("storage")
        for name, (setup, *_) in SCENARIOS.items():
            cluster.create_database(name)
            cluster.connect(name).execute(setup)
        assert cluster.call_admin("POST", "/v1/check-consistency")[0] == 200
        cluster.kill_node(survivor)
        blocks = {name: cluster.connect(name) for name in SCENARIOS}
        for name, (_, lost_commit, statement, *_) in SCENARIOS.items():
            blocks[name].execute(lost_commit)
            blocks[name].execute("BEGIN")
            blocks[name].execute(statement)
        for node in lost_nodes:
            cluster.kill_node(node)
        cluster.restart_node(survivor)
        wait_until_leaderless(cluster)
        recover_unavailable_ranges(cluster, skips_restore=True)
        violations = []
        for name, (*_, migration, query) in SCENARIOS.items():
            try:
                blocks[name].execute("ROLLBACK" if IS_CONTROL else "COMMIT")
            except psycopg.Error as error:
                print(name, "got", error.sqlstate)
            with cluster.connect(name) as connection:
                connection.execute(migration)
                rows = connection.execute(query).fetchall()
            inconsistencies = cluster.call_admin("POST", f"/v1/databases/{name}/check-indexes")[1]["inconsistencies"]
            if rows or inconsistencies:
                violations.append(f"{name}: rows {rows}, `db check` {inconsistencies}")
        return "; ".join(violations)


run_case(check)
