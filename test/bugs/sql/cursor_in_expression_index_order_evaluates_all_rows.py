"""The first FETCH of a sorted cursor gives 22007 for the last of 3,000 rows, although an index has its order.

PostgreSQL 17 and 063643c6 evaluate the select list only for the fetched rows. A FOR loop over a sorted view with LIMIT fails likewise.
Promise: journal/bugs/started-query-mixes-session-states.md: calls are evaluated before the first row, unless an index has the order.
Cause: isLeadingIndexKey recognizes only a table's own register: not an expression, a group key, or the output of a union of scans.
With CONTROL=1, the query orders by a plain indexed column.
"""
import psycopg
from cluster import IS_CONTROL, Cluster, run_case

CLAUSES = ("ORDER BY name",) if IS_CONTROL else ("ORDER BY lower(name)", "GROUP BY id ORDER BY id", "WHERE id < 50 OR id > 2000 ORDER BY id")


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute("""
            CREATE TABLE contact (id int PRIMARY KEY, name text, birthday text); CREATE INDEX ON contact (name); CREATE INDEX ON contact (lower(name));
            INSERT INTO contact SELECT id, lpad(id::text, 5, '0'), CASE WHEN id < 3000 THEN '2000-01-01' ELSE 'unknown' END FROM generate_series(1, 3000) id""")
        failed_clauses = []
        for clause in CLAUSES:
            try:
                connection.execute(f"BEGIN; DECLARE contacts CURSOR FOR SELECT birthday::date FROM contact {clause}; FETCH 2 FROM contacts")
            except psycopg.errors.InvalidDatetimeFormat:
                failed_clauses.append(clause)
            connection.execute("ROLLBACK")
        return f"FETCH 2 gave 22007 for row 3000 with {failed_clauses}, expected two rows" if failed_clauses else None


run_case(check)
