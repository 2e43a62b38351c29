"""Promise: a session-level advisory lock is held from the result that grants it until the result that releases it, whatever becomes of the transaction.

A block reads a row, which another connection then updates. The block sends one query that locks or unlocks and then writes, and gets
true and the documented 40001. With CONTROL=1 the two statements are separate queries.
"""

from psycopg.pq import DiagnosticField

from cluster import IS_CONTROL, Cluster, run_case

INCREMENT = "UPDATE counter SET value = value + 1"


def list_results(connection, query):
    """Returns the SQLSTATE, the first value or the tag of each statement."""
    connection.pgconn.send_query(query.encode())
    return [(result.error_field(DiagnosticField.SQLSTATE) or (result.get_value(0, 0) if result.ntuples else result.command_status)).decode() for result in iter(connection.pgconn.get_result, None)]


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        holder, other = cluster.connect("shop", 0), cluster.connect("shop", 1)
        holder.execute("CREATE TABLE counter (id int PRIMARY KEY, value int); INSERT INTO counter VALUES (1, 0)")
        holder.execute("SELECT pg_advisory_lock(2)")
        violations = []
        for key, function, expects_free in ((1, "pg_try_advisory_lock", False), (2, "pg_advisory_unlock", True)):
            holder.execute("BEGIN")
            holder.execute("SELECT value FROM counter")
            other.execute(INCREMENT)
            statements = [f"SELECT {function}({key})", INCREMENT]
            results = [result for query in (statements if IS_CONTROL else ["; ".join(statements)]) for result in list_results(holder, query)]
            holder.execute("ROLLBACK")
            is_free = other.execute(f"SELECT pg_try_advisory_lock({key})").fetchone()[0]
            print(f"{function}: results {results}, granted to another session: {is_free}")
            if results[0] == "t" and is_free != expects_free:
                violations.append(f"{function} returned true, and the lock is {'free' if is_free else 'still held'}")
        return "; ".join(violations)


run_case(check)
