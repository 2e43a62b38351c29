"""Promise: the data of a release opens whole, and an acknowledged commit is never lost.

Under a BEFORE TRUNCATE trigger that runs DDL, b8828e1 stores one index ID for two tables, and counters that precede identifiers in use.
`db check` must report the tables, a drop or truncation of one must keep the other's rows, and new objects must get unused identifiers.
CONTROL=1 runs the same statements on the current binary, which must not share an ID.
"""
import os
import subprocess

from cluster import BALTRADB, Cluster, IS_CONTROL, run_case

SETUP = (
    "CREATE TABLE item (id int PRIMARY KEY)",
    "CREATE TABLE summary (id int PRIMARY KEY)",
    """CREATE FUNCTION clear_summary() RETURNS trigger LANGUAGE plpgsql
       AS 'BEGIN TRUNCATE summary; CREATE TABLE audit (id int PRIMARY KEY); RETURN NULL; END'""",
    "CREATE TRIGGER clear_summary BEFORE TRUNCATE ON item EXECUTE FUNCTION clear_summary()",
    "TRUNCATE item",
    "INSERT INTO item VALUES (1)",
)
# Each database has the statements that follow the upgrade, and the rows that its tables must then have.
CASES = {
    "dropped": (("DROP TABLE summary", "INSERT INTO item VALUES (2)"), {"item": [1, 2]}),
    "truncated": (("TRUNCATE summary", "INSERT INTO summary VALUES (3)", "INSERT INTO audit VALUES (4)"), {"item": [1], "summary": [3], "audit": [4]}),
    "created": (
        ("CREATE TABLE later (id int PRIMARY KEY)", "INSERT INTO later VALUES (5)", "DROP TABLE summary"), {"item": [1], "later": [5], "audit": []}),
    "replaced": (
        ("DROP TABLE audit, summary", "CREATE TABLE later (id int PRIMARY KEY)", "INSERT INTO later VALUES (6)"), {"item": [1], "later": [6]}),
}


def check_database(cluster, name):
    result = subprocess.run([BALTRADB, "db", "check", name, "--data-dir", cluster.directory], capture_output=True, text=True)
    return result.returncode, result.stdout + result.stderr


def check():
    violations = []
    with Cluster("--query-nodes", "1", binary=BALTRADB if IS_CONTROL else os.environ["BALTRADB_RELEASED"]) as cluster:
        for name in CASES:
            cluster.create_database(name)
            with cluster.connect(name) as connection:
                for statement in SETUP:
                    connection.execute(statement)
        cluster.kill_all()
        cluster.binary = BALTRADB
        cluster.start()
        for name, (statements, expected_rows) in CASES.items():
            exit_status, report = check_database(cluster, name)
            if (exit_status != 0 and "public.item and public.summary share index ID" in report) == IS_CONTROL:
                violations.append(f"db check {name} exits with {exit_status} after the upgrade: {report.strip()}")
            with cluster.connect(name) as connection:
                for statement in statements:
                    connection.execute(statement)
            exit_status, report = check_database(cluster, name)
            if exit_status != 0:
                violations.append(f"db check {name} exits with {exit_status} at the end: {report.strip()}")
            # A clone omits dropped spans at once.
            cluster.create_database(f"{name}-clone", source={"database": name})
            for database in (name, f"{name}-clone"):
                with cluster.connect(database) as connection:
                    for table, expected_ids in expected_rows.items():
                        query = f"SELECT id FROM {table} ORDER BY id"
                        exists = connection.execute("SELECT to_regclass(%s)", (table,)).fetchone()[0]
                        ids = [row[0] for row in connection.execute(query)] if exists else None
                        if ids != expected_ids:
                            violations.append(f"{table} in {database} has {ids}, expected {expected_ids}")
    return "; ".join(violations)


run_case(check)
