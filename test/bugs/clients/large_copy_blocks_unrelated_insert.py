"""A large autocommit COPY into a table with a trigger makes an INSERT of another key wait, and fail if the COPY's client pauses.

The input exceeds a quarter of the query memory. CONTROL=1 omits the trigger.
"""
import time

import psycopg

from cluster import IS_CONTROL, Cluster, run_case


def check():
    with Cluster("--node-memory", "512MiB") as cluster:
        cluster.create_database("shop")
        loader, writer = cluster.connect("shop"), cluster.connect("shop")
        writer.execute("""
            CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent VALUES (1);
            CREATE TABLE item (id int PRIMARY KEY, body text, updated_at timestamptz, parent_id int DEFAULT 1 REFERENCES parent);
            CREATE FUNCTION set_time() RETURNS trigger LANGUAGE plpgsql AS $$
            BEGIN
                -- A read sends the pending write locks. Without one, the result depends on timing.
                IF NEW.id % 1000 = 0 THEN PERFORM FROM parent WHERE id = NEW.id; END IF;
                NEW.updated_at = now();
                RETURN NEW;
            END $$""")
        if not IS_CONTROL:
            writer.execute("CREATE TRIGGER set_time BEFORE INSERT ON item FOR EACH ROW EXECUTE FUNCTION set_time()")
        writer.execute("SET statement_timeout = '20s'")
        with loader.cursor().copy("COPY item (id, body) FROM STDIN") as copy:
            for start in range(0, 40000, 100):
                copy.write("".join(f"{2 * index}\t{'x' * 1500}\n" for index in range(start, start + 100)))
            try:
                # The INSERT statements continue until the server has consumed the input.
                for index in range(10):
                    time.sleep(1)
                    writer.execute("INSERT INTO item (id) VALUES (%s)", [1000000 + index])
            except psycopg.Error as error:
                return f"the INSERT of a key that the COPY does not write got {error.sqlstate}"


run_case(check)
