"""After a change of the setting that its filter reads, a started join omits rows, or returns rows that the filter now rejects.

Promise: README.md: results are those of PostgreSQL 17, which tests each outer row of these joins when it is fetched.
Cause: a join reads a batch of outer rows ahead. It does not return to rejected ones, and readAheadCheck tests only the last accepted one.
With CONTROL=1, the setting keeps its value.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE TABLE author (id int PRIMARY KEY); INSERT INTO author VALUES (1);
CREATE TABLE note (id int PRIMARY KEY, readers text[], author_id int DEFAULT 1)
"""
DECLARATION = """
DECLARE notes CURSOR FOR SELECT note.id, found.id FROM note, LATERAL (SELECT id FROM author WHERE id = author_id LIMIT 1) found
WHERE current_setting('app.reader') = ANY (readers) ORDER BY note.id
"""
# The readers of the notes 1 to 3.
SCENARIOS = (("ab", "b", "ab"), ("ab", "a", "ab"))


def list_violations(connection: psycopg.Connection) -> list[str]:
    violations, next_reader = [], "a" if IS_CONTROL else "b"
    for readers in SCENARIOS:
        connection.execute(f"BEGIN; {SCHEMA}; SET LOCAL app.reader = 'a'")
        for note_id, names in enumerate(readers, 1):
            connection.execute("INSERT INTO note VALUES (%s, %s)", (note_id, list(names)))
        connection.execute(f"{DECLARATION}; FETCH notes; SET LOCAL app.reader = '{next_reader}'")
        expected = [note_id for note_id in (2, 3) if next_reader in readers[note_id - 1]]
        try:
            if (actual := [row[0] for row in connection.execute("FETCH ALL notes")]) != expected:
                violations.append(f"readers {readers}: expected {expected}, got {actual}")
        except psycopg.errors.FeatureNotSupported:
            pass
        connection.execute("ROLLBACK")
    return violations


def check() -> str | None:
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        return "; ".join(list_violations(cluster.connect("shop"))) or None


run_case(check)
