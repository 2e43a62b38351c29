"""A filter whose STABLE function needs a few kB per call fits in the query memory (docs/sql.md, Limits).

One function reads a column of 800 documents with bodies of 100 kB, and another counts up to 1,000 rows. A database may use 64 MiB.
The control declares the functions VOLATILE.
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
