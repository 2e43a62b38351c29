"""A stateful call inside a STABLE function or a domain's check gives PostgreSQL 17's results (docs/queries.md; docs/writes.md).

A volatile function takes a new snapshot whatever its caller is, and a STABLE function may call set_config.

CONTROL=1 calls the volatile functions directly.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

VOLATILITY = "VOLATILE" if IS_CONTROL else "STABLE"
SCHEMA = f"""
CREATE TABLE revision (id int PRIMARY KEY, document_id int);
INSERT INTO revision VALUES (1, 1), (2, 1), (3, 1);
CREATE FUNCTION count_revisions(int) RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM revision WHERE document_id = $1';
CREATE FUNCTION has_spare(int) RETURNS boolean LANGUAGE plpgsql {VOLATILITY} AS 'BEGIN RETURN count_revisions($1) > 1; END';

CREATE TABLE member (name text PRIMARY KEY);
CREATE TABLE note (author text PRIMARY KEY);
INSERT INTO member VALUES ('ada'), ('bob');
INSERT INTO note TABLE member;
ALTER TABLE note ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
CREATE POLICY own ON note USING (author = current_setting('app.name', true));
CREATE FUNCTION switch_user(text) RETURNS text LANGUAGE sql {VOLATILITY} AS $$SELECT set_config('app.name', $1, true)$$;

CREATE TABLE counter (id int PRIMARY KEY, amount int);
INSERT INTO counter VALUES (1, 0), (2, 0);
CREATE FUNCTION update_next(int) RETURNS int LANGUAGE sql AS 'UPDATE counter SET amount = 10 WHERE id = $1 + 1; SELECT $1';
CREATE DOMAIN checked AS int CHECK (update_next(VALUE) > 0);
"""
USER_QUERY = "SELECT current_name, author FROM member, switch_user(name) current_name, LATERAL (SELECT min(author) author FROM note WHERE current_name <> '') n"
AMOUNT = "update_next(counter.id)" if IS_CONTROL else "counter.id::checked"


def check():
    violations = []
    with Cluster() as cluster:
        cluster.create_database("shop")
        with cluster.connect("shop") as connection:
            connection.execute(SCHEMA)
            row_count = connection.execute("DELETE FROM revision WHERE has_spare(document_id)").rowcount
            if row_count != 2:
                violations.append(f"DELETE removed {row_count} of 3 revisions, expected 2")
            rows = sorted(connection.execute(USER_QUERY).fetchall())
            if rows != [("ada", "ada"), ("bob", "bob")]:
                violations.append(f"users and the authors of their notes are {rows}")
            try:
                row_count = connection.execute(f"UPDATE counter SET amount = {AMOUNT} FROM (VALUES (1), (2)) v (id) WHERE v.id = counter.id").rowcount
                violations.append(f"UPDATE changed {row_count} of 2 rows, expected 27000")
            except psycopg.errors.TriggeredDataChangeViolation:
                pass
    return "; ".join(violations) or None


run_case(check)
