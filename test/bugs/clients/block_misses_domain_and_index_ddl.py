"""A block that has only read adopts a migration that changes one of its earlier results, which is not serializable.

The earlier statement is an EXECUTE with a domain argument, or a regclass cast of an index name. The block sees the
migration's row and commits, although that statement fails after the migration. The control names the domain, or the table.
"""
from background_statement import execute_statement
from cluster import IS_CONTROL, Cluster, run_case

CASES = [
    ("SELECT 5::amount" if IS_CONTROL else "EXECUTE check_amount(5)", "ALTER DOMAIN amount ADD CHECK (VALUE < 5)"),
    (f"SELECT '{'item' if IS_CONTROL else 'item_pkey'}'::regclass::oid", "ALTER TABLE item DROP CONSTRAINT item_pkey"),
]


def check():
    violations = []
    with Cluster() as cluster:
        for index, (query, migration) in enumerate(CASES):
            cluster.create_database(f"shop{index}")
            block, migrator = cluster.connect(f"shop{index}"), cluster.connect(f"shop{index}", 1)
            block.execute("""CREATE DOMAIN amount AS int; CREATE TABLE item (id int PRIMARY KEY); CREATE TABLE migration ();
                CREATE TABLE live AS SELECT 1 AS id; PREPARE check_amount(amount) AS SELECT $1::int""")
            for statement in ("BEGIN", query, "TABLE live"):
                block.execute(statement)
            migrator.execute(migration + "; INSERT INTO migration DEFAULT VALUES")
            if block.execute("TABLE migration").rowcount and execute_statement(block, "COMMIT") == "COMMIT":
                violations.append(f"{query} succeeded in a block that saw the migration, and now gives {execute_statement(block, query)}")
    return "; ".join(violations)


run_case(check)
