"""Under an exclusion constraint, a multi-row INSERT with a duplicate primary key and a NULL range gets 23505 (docs/schema.md).

CONTROL=1 gives the duplicate a range.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE EXTENSION btree_gist;
CREATE TABLE booking (id int PRIMARY KEY, room int, period int4range,
    EXCLUDE USING gist (period WITH &&, room WITH =) DEFERRABLE INITIALLY DEFERRED);
INSERT INTO booking VALUES (1, 1, '[10,20)');
"""
DUPLICATE_PERIOD = "'[50,60)'" if IS_CONTROL else "NULL"


def check():
    with Cluster() as cluster:
        cluster.create_database("hotel")
        with cluster.connect("hotel") as connection:
            connection.execute(SCHEMA)
            try:
                connection.execute(f"INSERT INTO booking VALUES (2, 1, '[20,30)'), (1, 1, {DUPLICATE_PERIOD}), (3, 1, '[1,5)')")
            except psycopg.errors.UniqueViolation:
                return None
            except psycopg.errors.InternalError_ as error:
                return f"expected 23505, got {error.sqlstate}: {error.diag.message_primary}"
    return "expected 23505, got success"


run_case(check)
