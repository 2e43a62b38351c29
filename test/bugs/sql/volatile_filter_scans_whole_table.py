"""A join of a table with two keys calls a volatile condition for two rows, as PostgreSQL 17 does (docs/queries.md: Volatile functions).

The table has 5,000 rows. The keys come from VALUES, unnest or a common table, and the condition claims or locks its row.

CONTROL=1 has the keys in an IN list.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE TABLE job (id int PRIMARY KEY, state text);
INSERT INTO job SELECT id, 'new' FROM generate_series(1, 5000) id;
CREATE TABLE claim (job_id int PRIMARY KEY);
CREATE FUNCTION claim_job(id int) RETURNS boolean LANGUAGE plpgsql AS
    'BEGIN INSERT INTO claim VALUES (id) ON CONFLICT DO NOTHING; RETURN FOUND; END';
ANALYZE;
"""
STATEMENTS = [
    "UPDATE job SET state = v.state FROM (VALUES (1, 'a'), (2, 'b')) v (id, state) WHERE job.id = v.id AND {}(job.id)",
    "SELECT job.id FROM job JOIN unnest(ARRAY[1, 2]) u (id) USING (id) WHERE {}(job.id)",
    ("WITH batch AS (SELECT id FROM job WHERE state = 'new' ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED) "
     "UPDATE job SET state = 'running' FROM batch WHERE job.id = batch.id AND {}(job.id)")]
CONTROL_STATEMENTS = ["UPDATE job SET state = 'a' WHERE id IN (1, 2) AND {}(job.id)"]


def check():
    violations = []
    with Cluster() as cluster:
        cluster.create_database("queue")
        with cluster.connect("queue") as connection:
            connection.execute(SCHEMA)
            for index, statement in enumerate(CONTROL_STATEMENTS if IS_CONTROL else STATEMENTS):
                connection.execute(statement.format("claim_job"))
                claim_count = connection.execute("DELETE FROM claim").rowcount
                if claim_count != 2:
                    violations.append(f"statement {index} committed {claim_count} claims, expected 2")
                try:
                    connection.execute(statement.format("pg_try_advisory_xact_lock"))
                except psycopg.errors.ProgramLimitExceeded:
                    violations.append(f"statement {index} gave 54000 for 2 advisory locks")
    return "; ".join(violations) or None


run_case(check)
