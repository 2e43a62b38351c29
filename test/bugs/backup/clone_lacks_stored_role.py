"""A view or a default with a regrole constant gets 0A000, as in PostgreSQL, or else works in a clone, which pg_dump can dump.

With CONTROL=1, the constant is text.
"""
import subprocess

from background_statement import execute_statement
from cluster import IS_CONTROL, Cluster, run_case

CONSTANT = "'shop'::text" if IS_CONTROL else "'shop'::regrole"
# Each definition, a statement that uses it, and that statement's command tag.
CASES = [
    (f"CREATE VIEW owner AS SELECT {CONSTANT}::text AS name", "SELECT * FROM owner", "SELECT 1"),
    (f"CREATE TABLE item (name text DEFAULT {CONSTANT}::text)", "INSERT INTO item DEFAULT VALUES", "INSERT 0 1"),
]


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        with cluster.connect("shop") as source:
            expected = {text: tag for definition, text, tag in CASES if execute_statement(source, definition) != "0A000"}
        cluster.create_database("preview", source={"database": "shop"})
        clone = cluster.connect("preview")
        outcomes = {text: execute_statement(clone, text) for text in expected}
        exit_code = subprocess.run(["pg_dump", cluster.get_url("preview")], stdout=subprocess.DEVNULL, timeout=60).returncode
        if outcomes != expected or exit_code != 0:
            return f"expected {expected} and a dump, got {outcomes} and exit code {exit_code}"


run_case(check)
