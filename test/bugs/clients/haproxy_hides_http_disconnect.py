"""Behind deploy/haproxy.cfg, the statement of an HTTP client that has disconnected keeps waiting, and then overwrites a later write.

The control sends the same request to a query node's own HTTP port.
"""
import time

from balancer import Balancer
from cluster import IS_CONTROL, Cluster, run_case, wait_until

COUNT_ABANDONED = "SELECT count(*) FROM pg_stat_activity WHERE state = 'active' AND query LIKE 'UPDATE orders%abandoned%'"


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        with Balancer(cluster) as balancer, cluster.connect("shop") as holder, cluster.connect("shop") as observer:
            holder.execute("CREATE TABLE orders (id int PRIMARY KEY, status text); INSERT INTO orders VALUES (1, 'new')")
            holder.execute("BEGIN")
            holder.execute("UPDATE orders SET status = 'locked' WHERE id = 1")
            client = balancer.connect_http(balancer.node_http_ports[0] if IS_CONTROL else None)
            balancer.send_query(client, "shop", "UPDATE orders SET status = 'abandoned' WHERE id = 1")
            wait_until(lambda: observer.execute(COUNT_ABANDONED).fetchone()[0], description="the start of the HTTP statement")
            # Reading the TLS session tickets first makes the close a FIN, as that of any HTTP library, and not a reset.
            client.sock.settimeout(0.2)
            try:
                client.sock.recv(1)
            except TimeoutError:
                client.close()
            time.sleep(8)
            running_count = observer.execute(COUNT_ABANDONED).fetchone()[0]
            holder.execute("UPDATE orders SET status = 'paid' WHERE id = 1")
            holder.execute("COMMIT")
            time.sleep(1)
            status = observer.execute("SELECT status FROM orders").fetchone()[0]
            if running_count or status != "paid":
                return f"8 s after the disconnect, {running_count} statement was running; status is {status!r}, expected 'paid'"


run_case(check)
