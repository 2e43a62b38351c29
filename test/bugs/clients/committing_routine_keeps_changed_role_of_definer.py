"""After its COMMIT, the owner's routine sees half of another transaction: its row, but not its change of a definer function's owner.

A variable takes the result of a SECURITY DEFINER function that uses no relation. The routine stores that result with the count of the other
transaction's rows. It commits the former name of a renamed role, or the result of a function in a schema whose USAGE has been revoked.
PostgreSQL 17 stores the new name and gives 42501. 063643c6 gives 40001.
Promise: docs/guarantees.md, sections 2 and 3: transactions are serializable, and a schema change is atomic.
Cause: isAffectedByRole finds used roles in usedRoleOIDs and accesses. Neither has the owner of a definer function that has used no relation,
sequence or user-defined function, so the routine adopts the catalog.
CONTROL=1 commits each change before the routine starts.
"""
from background_statement import BackgroundStatement
from cluster import IS_CONTROL, Cluster, run_case, wait_until

SCHEMA = """
CREATE ROLE author; CREATE ROLE staff; GRANT author TO CURRENT_USER; GRANT staff TO author, CURRENT_USER; GRANT CREATE ON SCHEMA public TO author;
CREATE SCHEMA private; CREATE EXTENSION pgcrypto SCHEMA private; GRANT USAGE ON SCHEMA private TO staff;
CREATE TABLE migration (id int); CREATE TABLE audit (value text, migration_count int);
CREATE FUNCTION get_value() RETURNS text SECURITY DEFINER LANGUAGE plpgsql AS $$ BEGIN RETURN {}; END $$; ALTER FUNCTION get_value OWNER TO author
"""
ROUTINE = """DO $$ DECLARE value text; BEGIN
    PERFORM FROM audit;
    COMMIT;
    PERFORM pg_advisory_lock(1);
    value := get_value();
    INSERT INTO audit SELECT value, count(*) FROM migration;
END $$"""
VARIANTS = [("current_user", "ALTER ROLE author RENAME TO editor", [("editor", 1)]), ("length(private.digest('a', 'md5'))", "REVOKE staff FROM author", [])]


def check():
    violations = []
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        for index, (expression, change, expected_rows) in enumerate(VARIANTS):
            cluster.create_database(f"shop{index}")
            app, migrator = cluster.connect(f"shop{index}"), cluster.connect(f"shop{index}")
            migrator.execute(SCHEMA.format(expression) + "; SELECT pg_advisory_lock(1)")
            migration = change + "; INSERT INTO migration VALUES (1)"
            if IS_CONTROL:
                migrator.execute(migration)
            call = BackgroundStatement(app, ROUTINE)
            wait_until(lambda migrator=migrator: migrator.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount, description="the routine's wait")
            if not IS_CONTROL:
                migrator.execute(migration)
            migrator.execute("SELECT pg_advisory_unlock(1)")
            outcome = call.wait_for_outcome(30)
            assert outcome in ("DO", "40001", "42501"), outcome
            if outcome != "40001" and (rows := migrator.execute("TABLE audit").fetchall()) != expected_rows:
                violations.append(f"after {change}, expected {expected_rows} or 40001, got {rows}")
    return "; ".join(violations)


run_case(check)
