"""A block's write does not delay the writer of a row that its filter rejects (docs/transactions.md, Locks).

That also holds for a stable filter on a table whose BEFORE UPDATE row trigger has an EXECUTE.

CONTROL=1 has PERFORM in place of EXECUTE.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = f"""
CREATE TABLE item (id int PRIMARY KEY, expires_at timestamptz, price int);
INSERT INTO item SELECT id, now() + (id - 3) * interval '1 day', 0 FROM generate_series(1, 5000) id;
CREATE FUNCTION audit_item() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN {"PERFORM 1" if IS_CONTROL else "EXECUTE 'SELECT 1'"}; RETURN NEW; END $$;
CREATE TRIGGER audit_item BEFORE UPDATE ON item FOR EACH ROW EXECUTE FUNCTION audit_item();
"""
STATEMENTS = [
    "DELETE FROM item WHERE expires_at < now()",
    "UPDATE item SET price = 1 WHERE expires_at < now()",
    "UPDATE item SET price = 1 WHERE current_user = 'admin' OR id = 5"]


def check():
    violations = []
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        with cluster.connect("shop") as first, cluster.connect("shop") as second:
            first.execute(SCHEMA)
            first.execute("ANALYZE")
            second.execute("SET lock_timeout = '1s'")
            for statement in STATEMENTS:
                with first.transaction(force_rollback=True):
                    first.execute(statement)
                    try:
                        second.execute("UPDATE item SET price = price + 1 WHERE id = 4000")
                    except psycopg.errors.LockNotAvailable:
                        violations.append(f"the update of row 4000 got 55P03 beside {statement}")
    return "; ".join(violations) or None


run_case(check)
