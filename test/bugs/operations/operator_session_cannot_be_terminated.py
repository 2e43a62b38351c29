"""pg_stat_activity and pg_terminate_backend must cover a session of the operator login, which acts as the database's own user.

The control holds the lock in a session of the database's password.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case


def check_operator_session():
    with Cluster() as cluster:
        cluster.create_database("shop")
        app = cluster.connect("shop")
        app.execute("CREATE TABLE orders (id int)")

        def connect_operator():
            uri = cluster.call_admin("POST", "/v1/databases/shop/operator-login")[1]["connection_uri"]
            return psycopg.connect(uri, autocommit=True)

        holder = cluster.connect("shop") if IS_CONTROL else connect_operator()
        holder.execute("BEGIN; LOCK TABLE orders")
        holder_pid, = app.execute("SELECT pid FROM pg_locks WHERE mode = 'AccessExclusiveLock'").fetchone()
        listed_pids = [row[0] for row in app.execute("SELECT pid FROM pg_stat_activity")]
        is_terminated, = app.execute(f"SELECT pg_terminate_backend({holder_pid})").fetchone()
        if holder_pid not in listed_pids or not is_terminated:
            return f"pg_locks names the holder {holder_pid}, pg_stat_activity lists {listed_pids}, and pg_terminate_backend gives {is_terminated}"
    return None


run_case(check_operator_session)
