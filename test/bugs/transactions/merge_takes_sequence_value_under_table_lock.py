"""Promise: writers wait for a table lock, and sequence values are unique.

A block locks a table, and sets its sequence to the highest ID. Meanwhile a statement that adds a row waits for the lock.
It must not have taken its value yet. With CONTROL=1, that statement is a plain INSERT.
"""
from cluster import Cluster, IS_CONTROL, run_case
from sequence_steps import execute_statement, start_statement

INSERT = "INSERT INTO item (name) VALUES ('new')"
MERGE = "MERGE INTO item USING (VALUES ('new')) source (name) ON false WHEN NOT MATCHED THEN INSERT (name) VALUES (source.name)"
# The trigger inserts into another table before it takes the value.
TRIGGER = """
    CREATE TABLE audit (name text);
    ALTER TABLE item ALTER id DROP DEFAULT;
    CREATE FUNCTION assign_id() RETURNS trigger LANGUAGE plpgsql AS
        $$ BEGIN INSERT INTO audit VALUES (NEW.name); NEW.id := nextval('item_id_seq'); RETURN NEW; END $$;
    CREATE TRIGGER assign_id BEFORE INSERT ON item FOR EACH ROW EXECUTE FUNCTION assign_id()"""


def check():
    violations = []
    with Cluster() as cluster:
        for name, schema, statement in [("plain", "", INSERT)] if IS_CONTROL else [("merge", "", MERGE), ("trigger", TRIGGER, INSERT)]:
            cluster.create_database(name)
            locker, client = cluster.connect(name, 0), cluster.connect(name, 1)
            client.execute(f"CREATE TABLE item (id serial PRIMARY KEY, name text); {INSERT}; {schema}")
            locker.execute("BEGIN; LOCK TABLE item IN EXCLUSIVE MODE")
            write = start_statement(client, statement)
            locker.execute("SELECT setval('item_id_seq', max(id)) FROM item; COMMIT")
            write.result(20)
            if (outcome := execute_statement(client, INSERT)) != "INSERT 0 1":
                violations.append(f"{name}: the next INSERT got {outcome}")
    return "; ".join(violations)


run_case(check)
