"""An update of a contended row gets its own result, under its own session's parameters.

Some connections SET app.user_id. The others never do, so current_setting('app.user_id', true) must be NULL for them.
All update one row through two query nodes, and a trigger records that value. CONTROL=1 leaves out the SET.
"""
import concurrent.futures
import time

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE TABLE counter (id int PRIMARY KEY, value int, client int); INSERT INTO counter VALUES (1, 0, 0);
CREATE TABLE audit (value int PRIMARY KEY, client int, user_id text);
CREATE FUNCTION record_update() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN INSERT INTO audit VALUES (NEW.value, NEW.client, current_setting('app.user_id', true)); RETURN NEW; END $$;
CREATE TRIGGER record_update AFTER UPDATE ON counter FOR EACH ROW EXECUTE FUNCTION record_update()"""


def update_counter(cluster, client):
    with cluster.connect("shop", client % 2) as connection:
        if client < 8 and not IS_CONTROL:
            connection.execute("SET app.user_id = '7'")
        deadline = time.monotonic() + 6
        while time.monotonic() < deadline:
            connection.execute("UPDATE counter SET value = value + 1, client = %s WHERE id = 1", [client])


def check_parameters():
    with Cluster() as cluster, concurrent.futures.ThreadPoolExecutor(16) as pool:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute(SCHEMA)
        list(pool.map(lambda client: update_counter(cluster, client), range(16)))
        wrong_count, row_count = connection.execute("SELECT count(user_id), count(*) FROM audit WHERE client >= 8").fetchone()
        return f"{wrong_count} of {row_count} updates of sessions without app.user_id stored a value that is not NULL" if wrong_count else None


run_case(check_parameters)
