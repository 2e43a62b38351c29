"""A key violation ends a routine before its later session-level advisory lock calls.

1. A duplicate start_job returns 23505, and does not wait for the lock of the running job.
2. A finish_job that fails with 23503 keeps the lock.
3. A start_job that fails with 23505 leaves its session without the lock.

Promise: docs/writes.md: PL/pgSQL has PostgreSQL 17's results; docs/sql.md: Advisory locks.
CONTROL=1 wraps each INSERT in a block whose handler raises the error again.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

INSERT_TEMPLATE = "BEGIN {}; EXCEPTION WHEN OTHERS THEN RAISE; END" if IS_CONTROL else "{}"
SCHEMA = f"""
CREATE TABLE job (id int PRIMARY KEY);
CREATE TABLE job_status (name text PRIMARY KEY);
CREATE TABLE job_result (job_id int PRIMARY KEY, status text REFERENCES job_status);
INSERT INTO job VALUES (2);
CREATE FUNCTION start_job(job_id int) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    {INSERT_TEMPLATE.format("INSERT INTO job VALUES (job_id)")};
    PERFORM pg_advisory_lock(job_id);
END $$;
CREATE FUNCTION finish_job(job_id int, status text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    {INSERT_TEMPLATE.format("INSERT INTO job_result VALUES (job_id, status)")};
    PERFORM pg_advisory_unlock(job_id);
END $$;
"""


def get_sqlstate(connection, statement):
    try:
        connection.execute(statement)
    except psycopg.Error as error:
        return error.sqlstate
    return "00000"


def try_lock(connection, job_id):
    return connection.execute(f"SELECT pg_try_advisory_lock({job_id})").fetchone()[0]


def check():
    with Cluster() as cluster:
        cluster.create_database("jobs")
        with cluster.connect("jobs") as first_worker, cluster.connect("jobs") as second_worker:
            first_worker.execute(SCHEMA)
            second_worker.execute("SET statement_timeout = '5s'")
            first_worker.execute("SELECT start_job(1)")
            observations = [
                ("SQLSTATE of a duplicate start_job(1)", "23505", get_sqlstate(second_worker, "SELECT start_job(1)")),
                ("SQLSTATE of finish_job(1, 'unknown')", "23503", get_sqlstate(first_worker, "SELECT finish_job(1, 'unknown')")),
                ("pg_try_advisory_lock(1) in the other session", False, try_lock(second_worker, 1)),
                ("SQLSTATE of a duplicate start_job(2)", "23505", get_sqlstate(first_worker, "SELECT start_job(2)")),
                ("pg_try_advisory_lock(2) in the other session", True, try_lock(second_worker, 2)),
            ]
    return "; ".join(f"{label}: expected {expected}, got {actual}" for label, expected, actual in observations if actual != expected) or None


run_case(check)
