"""The cursor of a block that has written omits the rows that are committed after its DECLARE (docs/sql.md, Cursors).

Their writer waits for the block, as it does after a plain SELECT. The control's block is READ ONLY.
"""
import concurrent.futures

from cluster import Cluster, IS_CONTROL, run_case, wait_until


def check():
    with Cluster() as cluster, concurrent.futures.ThreadPoolExecutor() as executor:
        cluster.create_database("shop")
        reader, writer, monitor = (cluster.connect("shop") for _ in range(3))
        writer.execute("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1); CREATE TABLE job (id int)")
        reader.execute("BEGIN READ ONLY" if IS_CONTROL else "BEGIN")
        if not IS_CONTROL:
            reader.execute("INSERT INTO job VALUES (1)")
        reader.execute("DECLARE items CURSOR FOR SELECT id FROM item")
        insertion = executor.submit(writer.execute, "INSERT INTO item VALUES (2)")
        wait_until(lambda: insertion.done() or monitor.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount, description="the insertion or its wait")
        rows = reader.execute("FETCH ALL FROM items").fetchall()
        reader.execute("COMMIT")
        insertion.result()
        return None if rows == [(1,)] else f"expected the rows [(1,)], got {rows}"


run_case(check)
