"""COMMIT succeeds without the writes of a WITH HOLD cursor's volatile function if it is retried.

Trigger: another connection commits unrelated DDL between DECLARE and COMMIT.
"""
from cluster import IS_CONTROL, Cluster, run_case


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        block, other = cluster.connect("shop"), cluster.connect("shop")
        other.execute("""
            CREATE TABLE job (id int PRIMARY KEY); INSERT INTO job SELECT generate_series(1, 5);
            CREATE TABLE result (id int PRIMARY KEY);
            CREATE FUNCTION process_job(job_id int) RETURNS int LANGUAGE plpgsql AS $$
            BEGIN INSERT INTO result VALUES (job_id) ON CONFLICT DO NOTHING; RETURN job_id; END $$""")
        block.execute("BEGIN")
        block.execute("DECLARE jobs CURSOR WITH HOLD FOR SELECT process_job(id) FROM job")
        if not IS_CONTROL:
            other.execute("CREATE TABLE unrelated (id int)")
        tag = block.execute("COMMIT").statusmessage
        row_count = other.execute("SELECT count(*) FROM result").fetchone()[0]
        if row_count != 5:
            return f"COMMIT returned {tag}, and result has {row_count} rows, expected 5"


run_case(check)
