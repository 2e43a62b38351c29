"""In a routine, "name.*" expands the table in FROM, and not a row parameter or variable of that name.

A table hides the parameter of an SQL function, and a PL/pgSQL variable under #variable_conflict use_column. Without that directive, 42702 is right.

Promise: docs/writes.md: routines and #variable_conflict have PostgreSQL 17's results.
CONTROL=1 gives the parameter and the variable other names.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

PARAMETER_NAME, VARIABLE_NAME = ("argument", "current_row") if IS_CONTROL else ("employee", "e")
SCHEMA = f"""
CREATE TABLE employee (id int PRIMARY KEY, manager_id int, name text);
CREATE TABLE archive (id int, manager_id int, name text);
INSERT INTO employee VALUES (1, NULL, 'Ada'), (2, 1, 'Bob'), (3, 2, 'Cy');
CREATE FUNCTION get_manager({PARAMETER_NAME} employee) RETURNS SETOF employee LANGUAGE sql STABLE AS
    'SELECT employee.* FROM employee WHERE id = $1.manager_id';
"""
ARCHIVE_BLOCK = """DO $$ {directive}
DECLARE {variable_name} employee;
BEGIN INSERT INTO archive SELECT e.* FROM employee e; END $$"""


def check():
    violations = []
    with Cluster() as cluster:
        cluster.create_database("shop")
        with cluster.connect("shop") as connection:
            connection.execute(SCHEMA)
            pairs = connection.execute("SELECT e.name, m.name FROM employee e, get_manager(e) m ORDER BY 1").fetchall()
            if pairs != (expected_pairs := [("Bob", "Ada"), ("Cy", "Bob")]):
                violations.append(f"managers: expected {expected_pairs}, got {pairs}")
            for directive in ("#variable_conflict use_column", ""):
                connection.execute("TRUNCATE archive")
                try:
                    connection.execute(ARCHIVE_BLOCK.format(directive=directive, variable_name=VARIABLE_NAME))
                except psycopg.errors.AmbiguousColumn:
                    if directive:
                        raise
                    continue
                if (names := [name for name, in connection.execute("SELECT name FROM archive ORDER BY id")]) != ["Ada", "Bob", "Cy"]:
                    violations.append(f"archive with directive {directive!r} holds the names {names}")
    return "; ".join(violations) or None


run_case(check)
