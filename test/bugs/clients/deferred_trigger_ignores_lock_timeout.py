"""lock_timeout ends the wait of a block's COMMIT.

COMMIT runs a deferred trigger, whose insert needs a lock that another block holds. PostgreSQL gives
55P03 after lock_timeout. With CONTROL=1, SET CONSTRAINTS ALL IMMEDIATE runs the trigger instead.
"""
from background_statement import BackgroundStatement
from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE TABLE item (id int PRIMARY KEY);
CREATE TABLE audit (id int PRIMARY KEY);
CREATE FUNCTION add_audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO audit VALUES (NEW.id); RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER add_audit AFTER INSERT ON item DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION add_audit();
"""
CASES = [
    ("LOCK TABLE audit IN SHARE MODE", "INSERT INTO item VALUES (1)"),
    ("INSERT INTO audit VALUES (1)", "INSERT INTO item VALUES (1)"),
]


def run_commit(cluster, name, held, requested):
    """Returns the outcome after 3 s, or None if the statement still waits."""
    cluster.create_database(name)
    holder, writer = cluster.connect(name), cluster.connect(name, 1)
    holder.execute(SCHEMA)
    writer.execute("BEGIN")
    writer.execute(requested)
    writer.execute("SET lock_timeout = '300ms'")
    holder.execute("BEGIN")
    holder.execute(held)
    commit = BackgroundStatement(writer, "SET CONSTRAINTS ALL IMMEDIATE" if IS_CONTROL else "COMMIT")
    outcome = commit.wait_for_outcome(3)
    holder.execute("ROLLBACK")
    commit.wait_for_outcome(10)
    return outcome


def check():
    with Cluster() as cluster:
        outcomes = {held: run_commit(cluster, f"shop{index}", held, requested) for index, (held, requested) in enumerate(CASES)}
        if any(outcome != "55P03" for outcome in outcomes.values()):
            return f"expected 55P03 within 3 s with lock_timeout = 300 ms, got {outcomes}"


run_case(check)
