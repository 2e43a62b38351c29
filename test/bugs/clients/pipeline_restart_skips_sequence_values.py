"""A sequence that only one session uses has no gaps, also if a pipeline's results are awaited before Sync.

The first statement takes 6,000 values from each of two sequences in turn. No other client is connected. With CONTROL=1, the
results are fetched after Sync.
"""
from cluster import IS_CONTROL, Cluster, run_case

ROW_COUNT = 6000


def check():
    # Each leader change or split skips up to 1,024 values, so these flags allow neither.
    with Cluster("--storage-nodes", "1", "--ranges-per-node=-1", "--hot-ru-per-second", "1000000000") as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute("CREATE SEQUENCE invoices; CREATE SEQUENCE receipts; CREATE TABLE sale (invoice int, receipt int)")
        with connection.pipeline() as pipeline:
            connection.execute(f"INSERT INTO sale SELECT nextval('invoices'), nextval('receipts') FROM generate_series(1, {ROW_COUNT})")
            cursor = connection.execute("SELECT max(invoice), max(receipt) FROM sale")
            if IS_CONTROL:
                pipeline.sync()
            maximums = cursor.fetchone()
        if maximums != (ROW_COUNT, ROW_COUNT):
            return f"expected the maximum {ROW_COUNT} for both sequences, got {maximums}"


run_case(check)
