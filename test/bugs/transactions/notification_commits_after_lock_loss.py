"""A transaction that only notifies must not commit once its lock has passed to another transaction.

Otherwise listeners receive the former holder's notification last. The control leaves out the pause of the holders' query node.
"""
import signal

from cluster import IS_CONTROL, Cluster, run_case, wait_until
from wire import WireConnection, encode_query, find_error

LOCK_STATEMENTS = {
    "row_lock": "SELECT value FROM item WHERE id = 1 FOR UPDATE",
    "advisory_lock": "SELECT pg_advisory_xact_lock(1)",
}


def has_committed(holder: WireConnection) -> bool:
    try:
        return find_error(holder.read_until("ZE")) is None
    except ConnectionError:
        return False


def check() -> str | None:
    with Cluster("--query-nodes", "2") as cluster:
        cluster.create_database("shop")
        successor, holder_node = cluster.connect("shop", 1), cluster.get_nodes("query")[0]
        payloads = {channel: [] for channel in [*LOCK_STATEMENTS, "barrier"]}
        successor.add_notify_handler(lambda received: payloads[received.channel].append(received.payload))
        successor.execute("CREATE TABLE item (id int PRIMARY KEY, value int); INSERT INTO item VALUES (1, 0); LISTEN barrier")
        holders = {channel: WireConnection(cluster.get_url("shop")) for channel in LOCK_STATEMENTS}
        for channel, holder in holders.items():
            successor.execute(f"LISTEN {channel}")
            for statement in ("BEGIN", LOCK_STATEMENTS[channel], f"NOTIFY {channel}, 'old'"):
                assert find_error(holder.run_query(statement)) is None
        if not IS_CONTROL:
            cluster.signal_node(holder_node, signal.SIGSTOP)
        for holder in holders.values():
            holder.send(encode_query("COMMIT"))
        successor.execute("UPDATE item SET value = 1 WHERE id = 1; NOTIFY row_lock, 'new'")
        successor.execute("SELECT pg_advisory_xact_lock(1); NOTIFY advisory_lock, 'new'")
        cluster.signal_node(holder_node, signal.SIGCONT)
        expected = {channel: ["old", "new"] if has_committed(holder) else ["new"] for channel, holder in holders.items()}
        successor.execute("NOTIFY barrier")
        wait_until(lambda: successor.execute("SELECT 1") and payloads["barrier"], description="the barrier notification")
        del payloads["barrier"]
        if payloads != expected:
            return f"expected the payloads {expected}, got {payloads}"


run_case(check)
