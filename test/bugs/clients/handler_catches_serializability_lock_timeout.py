"""No EXCEPTION clause catches the end of a wait that PostgreSQL lacks, since the routine would silently skip its write.

An idle block has written, and has read a row. A DO block with WHEN OTHERS updates that row, with lock_timeout = 1 s. PostgreSQL
updates it at once. An error is acceptable, but success without the update is not. With CONTROL=1, lock_timeout is not set.
"""
from background_statement import execute_statement
from cluster import IS_CONTROL, Cluster, run_case


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        holder, writer = cluster.connect("shop"), cluster.connect("shop", 1)
        holder.execute("CREATE TABLE account (id int PRIMARY KEY, total int); CREATE TABLE report (total int); INSERT INTO account VALUES (1, 0)")
        holder.execute("BEGIN")
        holder.execute("INSERT INTO report SELECT total FROM account")
        if not IS_CONTROL:
            writer.execute("SET lock_timeout = '1s'")
        statements = ["BEGIN", "DO $$ BEGIN UPDATE account SET total = 1; EXCEPTION WHEN OTHERS THEN NULL; END $$", "COMMIT"]
        outcomes = [execute_statement(writer, statement) for statement in statements]
        execute_statement(holder, "COMMIT")
        total = writer.execute("SELECT total FROM account").fetchone()[0]
        if outcomes[-1] == "COMMIT" and total != 1:
            return f"expected total = 1 after {outcomes}, got {total}"


run_case(check)
