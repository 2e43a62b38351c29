"""A routine's COMMIT does not close the cursors of OPEN, so a batch loop gets 54000 after 1,000 committed iterations.

PostgreSQL 17 has at most one open cursor, and completes the loop. The control closes each cursor.
"""
from background_statement import execute_statement
from cluster import IS_CONTROL, Cluster, run_case

JOB_COUNT = 1200


def check() -> str | None:
    with Cluster() as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute(f"""CREATE TABLE job AS SELECT generate_series(1, {JOB_COUNT}) AS id;
            CREATE PROCEDURE run_job() LANGUAGE plpgsql AS $$
            DECLARE next_job CURSOR FOR SELECT min(id) FROM job; job_id int;
            BEGIN
                OPEN next_job; FETCH next_job INTO job_id; {"CLOSE next_job;" if IS_CONTROL else ""}
                DELETE FROM job WHERE id = job_id;
                COMMIT;
            END $$""")
        outcome = execute_statement(connection, f"DO 'BEGIN FOR i IN 1..{JOB_COUNT} LOOP CALL run_job(); END LOOP; END'")
        if outcome != "DO":
            return f"the loop gave {outcome}, with {connection.execute('SELECT count(*) FROM job').fetchone()[0]} jobs left"


run_case(check)
