"""A routine's OPEN does not evaluate a call that OR or CASE guards, as in PostgreSQL (docs/sql.md).

The cursor has the optional filter `$1 IS NULL OR code = encode_id($1)`. encode_id is IMMUTABLE, and does not terminate for NULL.
OPEN with NULL must give all rows. CONTROL=1 declares the function STABLE.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = f"""
CREATE FUNCTION encode_id(id bigint) RETURNS text LANGUAGE plpgsql {"STABLE" if IS_CONTROL else "IMMUTABLE"} AS $$
DECLARE code text := '';
BEGIN
    LOOP
        code := chr(97 + (id % 26)::int) || code;
        id := id / 26;
        EXIT WHEN id = 0;
    END LOOP;
    RETURN code;
END $$;
CREATE TABLE links (code text PRIMARY KEY);
INSERT INTO links VALUES ('b'), ('c');
CREATE FUNCTION list_links(link_id bigint) RETURNS refcursor LANGUAGE plpgsql AS $$
DECLARE listed refcursor := 'listed';
BEGIN
    OPEN listed FOR SELECT code FROM links WHERE link_id IS NULL OR code = encode_id(link_id);
    RETURN listed;
END $$"""


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute(SCHEMA)
        connection.execute("SET statement_timeout = '3s'; BEGIN")
        try:
            connection.execute("SELECT list_links(NULL)")
        except psycopg.errors.QueryCanceled:
            return "OPEN ran the guarded call encode_id(NULL) until the statement_timeout of 3 s"
        assert len(connection.execute("FETCH ALL listed").fetchall()) == 2


run_case(check)
