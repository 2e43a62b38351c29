"""A loop over one table with ORDER BY id FOR UPDATE gets 0A000 if its body sets the time zone, or a tenant, that its filter reads.

PostgreSQL and 063643c6 visit the same 23 rows.
Promise: README.md lists this error only for a loop over a join.
Cause: lockRows.next calls checkPendingRows.
With CONTROL=1, the body keeps the time zone.
"""
import psycopg
from cluster import IS_CONTROL, Cluster, run_case


def check():
    with Cluster("--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute("SET TIME ZONE 'UTC'; CREATE TABLE reminder (id int PRIMARY KEY, due_at timestamptz, time_zone text, message text)")
        connection.execute("INSERT INTO reminder SELECT id, timestamptz '2024-01-01' + id * interval '1 hour', %s FROM generate_series(1, 40) id",
                           ["UTC" if IS_CONTROL else "Asia/Tokyo"])
        try:
            connection.execute("""DO $$ DECLARE item record; BEGIN
                FOR item IN SELECT * FROM reminder WHERE due_at::date = '2024-01-01' ORDER BY id FOR UPDATE LOOP
                    PERFORM set_config('timezone', item.time_zone, true);
                    UPDATE reminder SET message = due_at::text WHERE id = item.id;
                END LOOP; END $$""")
        except psycopg.errors.FeatureNotSupported as error:
            return f"the loop gave 0A000: {error.diag.message_primary}"
        return None


run_case(check)
