"""As held_cursor_commit_loses_writes, but all rows are computed before the storage commit fails, so the retry finds no work.

Trigger: another connection commits unrelated DDL between DECLARE and COMMIT.
"""
from cluster import IS_CONTROL, Cluster, run_case


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        block, other = cluster.connect("shop"), cluster.connect("shop")
        other.execute("""
            CREATE TABLE result (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), job_id int);
            CREATE FUNCTION process_job(job_id int) RETURNS int LANGUAGE plpgsql AS $$
            BEGIN INSERT INTO result (job_id) VALUES (job_id); RETURN job_id; END $$""")
        block.execute("BEGIN")
        block.execute("DECLARE jobs CURSOR WITH HOLD FOR SELECT process_job(id) FROM generate_series(1, 5) id")
        if not IS_CONTROL:
            other.execute("CREATE TABLE unrelated (id int)")
        tag = block.execute("COMMIT").statusmessage
        row_count = other.execute("SELECT count(*) FROM result").fetchone()[0]
        if row_count != 5:
            cursor_rows = block.execute("FETCH ALL jobs").fetchall()
            return f"COMMIT returned {tag}, the cursor has {len(cursor_rows)} rows, and result has {row_count}, expected 5"


run_case(check)
