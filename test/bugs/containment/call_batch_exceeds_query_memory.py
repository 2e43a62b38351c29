"""A filter that calls a STABLE function fails with 53200, although each call needs a few kB.

A row security policy asks a STABLE function whether the user owns a comment's document. The 800 documents have bodies of 100 kB,
which the function does not select. `SELECT count(*) FROM comment` then gets "out of memory" on a query node of 512 MiB, where a database
may use 64 MiB. So does a filter whose function counts up to 1,000 rows of a table of 5,000 integers, which has 45 kB in all.
The control declares the functions VOLATILE.

Promise: docs/sql.md "Limits": results stream within the query memory.
Cause: scan.batchCalls (internal/sql/exec/call_batch.go) collects up to 1,024 speculative reads, and callBatch.read drops their Selection.
callBatch.fetchPending fetches all of them before it compares with maxCallBatchSize, and batchCalls returns the 53200 of that
optional prefetch as the statement's error, instead of falling back to one call at a time.
"""
import psycopg

from cluster import Cluster, IS_CONTROL, run_case

VOLATILITY = "VOLATILE" if IS_CONTROL else "STABLE"
DOCUMENT_COUNT, BODY_SIZE, SCORE_COUNT = 800, 100_000, 5000


def fetch_count(connection, text):
    """Returns the count, or the SQLSTATE."""
    try:
        return connection.execute(text).fetchone()[0]
    except psycopg.Error as error:
        return error.sqlstate


def check():
    with Cluster("--query-nodes", "1", "--node-memory", "512MiB") as cluster:
        cluster.create_database("wiki")
        connection = cluster.connect("wiki")
        connection.execute(f"""
            CREATE TABLE score (points int PRIMARY KEY);
            INSERT INTO score SELECT generate_series(1, {SCORE_COUNT});
            CREATE FUNCTION count_rivals(own_points int) RETURNS bigint {VOLATILITY} LANGUAGE plpgsql AS
                $$ BEGIN RETURN (SELECT count(*) FROM score WHERE points >= own_points AND points < own_points + 1000); END $$""")
        outcomes = {"range": (fetch_count(connection, "SELECT count(*) FROM score WHERE count_rivals(points) > 0"), SCORE_COUNT)}

        connection.execute("CREATE TABLE document (id int PRIMARY KEY, owner text, body text); CREATE TABLE comment (id int PRIMARY KEY, document_id int)")
        for first_id in range(0, DOCUMENT_COUNT, 50):
            connection.execute(f"INSERT INTO document SELECT id, 'ada', repeat('x', {BODY_SIZE}) FROM generate_series({first_id}, {first_id + 49}) id")
        connection.execute(f"""
            INSERT INTO comment SELECT id, id FROM generate_series(0, {DOCUMENT_COUNT - 1}) id;
            CREATE FUNCTION owns_document(document_id int) RETURNS boolean {VOLATILITY} SECURITY DEFINER LANGUAGE sql AS
                $$ SELECT owner = current_setting('request.user_id') FROM document WHERE id = document_id $$;
            CREATE ROLE member;
            GRANT member TO CURRENT_USER;
            GRANT SELECT ON comment TO member;
            ALTER TABLE comment ENABLE ROW LEVEL SECURITY;
            CREATE POLICY own ON comment USING (owns_document(document_id))""")
        connection.execute("SET ROLE member; SET request.user_id = 'ada'")
        outcomes["policy"] = fetch_count(connection, "SELECT count(*) FROM comment"), DOCUMENT_COUNT
        print(outcomes)
        return "; ".join(f"the {name} query gave {actual}, expected {expected}" for name, (actual, expected) in outcomes.items() if actual != expected)


run_case(check)
