"""A database loads its own pg_dump if a BEGIN ATOMIC function has an upsert, reads a materialized view, or writes through INSTEAD OF.

pg_dump creates functions before unique constraints, triggers and REFRESH.
Promise: docs/operations.md, Back up and restore. CONTROL=1 gives the functions quoted bodies.
"""
import subprocess

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE TABLE counter (name text PRIMARY KEY, hit_count int NOT NULL);
INSERT INTO counter VALUES ('home', 1);
CREATE MATERIALIZED VIEW total AS SELECT sum(hit_count) AS hit_count FROM counter;
CREATE VIEW counter_name AS SELECT DISTINCT name FROM counter;
CREATE FUNCTION insert_counter() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO counter VALUES (NEW.name, 0); RETURN NEW; END $$;
CREATE TRIGGER insert_counter INSTEAD OF INSERT ON counter_name FOR EACH ROW EXECUTE FUNCTION insert_counter();
"""
# Each key is a signature, and each value its only statement.
FUNCTIONS = {
    "record_hit(page text) RETURNS void": "INSERT INTO counter VALUES (page, 1) ON CONFLICT (name) DO UPDATE SET hit_count = counter.hit_count + 1",
    "get_total() RETURNS bigint": "SELECT hit_count FROM total",
    "add_page(page text) RETURNS void": "INSERT INTO counter_name VALUES (page)"}
FUNCTION_NAMES = "SELECT proname FROM pg_proc WHERE pronamespace = 'public'::regnamespace"


def check():
    with Cluster() as cluster:
        for name in ("source", "target"):
            cluster.create_database(name)
        with cluster.connect("source") as connection:
            connection.execute(SCHEMA)
            for signature, statement in FUNCTIONS.items():
                body = f"AS $$ {statement} $$" if IS_CONTROL else f"BEGIN ATOMIC {statement}; END"
                connection.execute(f"CREATE FUNCTION {signature} LANGUAGE sql {body}")
            expected_names = {name for name, in connection.execute(FUNCTION_NAMES)}
        dump = subprocess.run(["pg_dump", "--no-owner", cluster.get_url("source")], capture_output=True, text=True, check=True, timeout=60).stdout
        load = subprocess.run(["psql", "-Xq", "-v", "VERBOSITY=sqlstate", cluster.get_url("target")], input=dump, capture_output=True, text=True, timeout=60)
        with cluster.connect("target") as connection:
            missing_names = expected_names - {name for name, in connection.execute(FUNCTION_NAMES)}
    if missing_names:
        return f"the loaded dump lacks the functions {sorted(missing_names)}; psql printed {load.stderr.split()}"


run_case(check)
