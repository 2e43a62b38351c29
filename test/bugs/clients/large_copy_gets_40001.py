"""An autocommit COPY gets no 40001, whatever the size of its input and of its notices.

A trigger reads a rate for each row, and another client updates the rate before the input ends. One COPY has 20 MB of input,
with 64 MiB of query memory. The other raises 100 KB of notices. With CONTROL=1, both have a tenth of the rows.
"""
import time

import psycopg

from background_statement import BackgroundStatement
from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE TABLE rate (id int PRIMARY KEY, amount int);
INSERT INTO rate VALUES (1, 1);
CREATE TABLE item (id int PRIMARY KEY, note text, amount int);
CREATE SEQUENCE progress;
CREATE FUNCTION set_amount() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    NEW.amount := (SELECT amount FROM rate WHERE id = 1);
    IF NEW.id = 0 THEN PERFORM nextval('progress'); END IF;
    IF length(NEW.note) < 1000 THEN RAISE NOTICE '%', NEW.note; END IF;
    NEW.note := NULL;
    RETURN NEW;
END $$;
CREATE TRIGGER set_amount BEFORE INSERT ON item FOR EACH ROW EXECUTE FUNCTION set_amount();
"""
ROW_COUNT = 500 if IS_CONTROL else 5000


def run_copy(cluster, name, note_size):
    """Returns the SQLSTATE of the COPY or the stored row count."""
    cluster.create_database(name)
    loader, other = cluster.connect(name), cluster.connect(name, 1)
    loader.execute(SCHEMA)
    try:
        with loader.cursor().copy("COPY item (id, note) FROM STDIN") as copy:
            copy.write("".join(f"{row_id}\t{'x' * note_size}\n" for row_id in range(ROW_COUNT)))
            deadline = time.monotonic() + 5
            while time.monotonic() < deadline and not other.execute("SELECT is_called FROM progress").fetchone()[0]:
                loader.pgconn.flush()
                time.sleep(0.05)
            BackgroundStatement(other, "UPDATE rate SET amount = 2").wait_for_outcome(2)
    except psycopg.Error as error:
        return error.sqlstate
    return loader.execute("SELECT count(*) FROM item").fetchone()[0]


def check():
    with Cluster("--node-memory", "512MiB") as cluster:
        outcomes = {"input": run_copy(cluster, "input", 4000), "notices": run_copy(cluster, "notices", 20)}
        if any(outcome != ROW_COUNT for outcome in outcomes.values()):
            return f"expected {ROW_COUNT} rows from each COPY, got {outcomes}"


run_case(check)
