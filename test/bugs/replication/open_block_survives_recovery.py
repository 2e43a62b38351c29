"""Promise (docs/operations.md): after `range recover`, open transactions run again, or get 40001.

Blocks have read a commit that `range recover` then discards, in a database of one range. Each reads again, and commits. A second answer must
equal the first. CONTROL=1 keeps the survivor running, so no commit is lost.
"""
import psycopg

from cluster import Cluster, IS_CONTROL, run_case
from operator_steps import recover_unavailable_ranges, wait_until_leaderless, wait_until_replicated

QUERY = "SELECT balance FROM account WHERE id = %s"


def check():
    with Cluster("--query-nodes", "1", "--ranges-per-node=-1") as cluster:
        wait_until_replicated(cluster)
        survivor, *lost_nodes = cluster.get_nodes("storage")
        cluster.create_database("shop")
        cluster.connect("shop").execute("CREATE TABLE account (id int PRIMARY KEY, balance int); INSERT INTO account VALUES (1, 100), (2, 0); CREATE TABLE report (total int)")
        assert cluster.call_admin("POST", "/v1/check-consistency")[0] == 200
        if not IS_CONTROL:
            cluster.kill_node(survivor)
        cluster.connect("shop").execute("UPDATE account SET balance = 100 - balance")
        blocks = {kind: cluster.connect("shop") for kind in ("read-only", "reading", "writing", "written")}
        for kind, connection in blocks.items():
            connection.execute("BEGIN READ ONLY" if kind == "read-only" else "BEGIN")
            assert connection.execute(QUERY, [2]).fetchone()[0] == 100
        blocks["written"].execute("INSERT INTO report VALUES (0)")
        for node in lost_nodes:
            cluster.kill_node(node)
        if not IS_CONTROL:
            cluster.restart_node(survivor)
        wait_until_leaderless(cluster)
        recover_unavailable_ranges(cluster, skips_restore=True)
        violations = []
        for kind, connection in reversed(blocks.items()):
            try:
                total = 100 + connection.execute(QUERY, [1]).fetchone()[0]
                if kind.startswith("writ"):
                    connection.execute("INSERT INTO report VALUES (%s)", [total])
                connection.execute("COMMIT")
                if total != 100:
                    violations.append(f"the {kind} block saw a total of {total}, and committed")
            except psycopg.errors.SerializationFailure:
                print(f"the {kind} block got 40001")
                connection.close()
        print("report:", cluster.connect("shop").execute("TABLE report").fetchall())
        return "; ".join(violations)


run_case(check)
