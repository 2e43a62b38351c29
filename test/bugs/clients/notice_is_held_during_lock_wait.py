"""A routine's notice reaches the client while the routine waits for a lock, as in PostgreSQL 17.

The JDBC driver's StatementTest.testCloseInProgressStatement waits for such a notice. The control releases the lock first.
"""

from cluster import IS_CONTROL, Cluster, run_case
from wire import WireConnection, encode_query

TIMEOUT_SECONDS = 10


def check() -> str | None:
    with Cluster() as cluster:
        cluster.create_database("shop")
        holder = cluster.connect("shop")
        holder.execute("CREATE TABLE item ()")
        holder.execute("BEGIN; LOCK TABLE item")
        client = WireConnection(cluster.get_url("shop"), TIMEOUT_SECONDS)
        client.send(encode_query("DO $$ BEGIN RAISE NOTICE 'start'; LOCK TABLE item; END $$"))
        if IS_CONTROL:
            holder.execute("COMMIT")
        try:
            client.read_until("N")
        except TimeoutError:
            return f"expected the notice that precedes the lock wait, got none within {TIMEOUT_SECONDS} s"


run_case(check)
