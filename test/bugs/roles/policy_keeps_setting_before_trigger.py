"""A policy's correlated subquery sees the parameter that a BEFORE trigger has set for its row (docs/roles.md; docs/queries.md).

The trigger sets the tenant of each row. As in PostgreSQL 17, the policy must reject a second row that names the first tenant's
project, and accept one that names its own.

CONTROL=1 inserts each row with a statement of its own.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE TABLE project (id int PRIMARY KEY, tenant text, region int);
INSERT INTO project VALUES (1, 'ada', 1), (2, 'bob', 1);
CREATE TABLE task (tenant text, project_id int, region int);
CREATE FUNCTION set_tenant() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN PERFORM set_config('app.tenant', NEW.tenant, true); RETURN NEW; END$$;
CREATE TRIGGER set_tenant BEFORE INSERT ON task FOR EACH ROW EXECUTE FUNCTION set_tenant();
ALTER TABLE task ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
CREATE POLICY own_project ON task USING (true)
    WITH CHECK (project_id IN (SELECT p.id FROM project p WHERE p.tenant = current_setting('app.tenant') AND p.region = task.region));
"""


def try_insert(connection, project_id):
    """Reports whether the policy accepts a task of ada, followed by one of bob in project_id."""
    separator = "; INSERT INTO task VALUES " if IS_CONTROL else ", "
    try:
        connection.execute(f"INSERT INTO task VALUES ('ada', 1, 1){separator}('bob', {project_id}, 1)")
    except psycopg.errors.InsufficientPrivilege:
        return False
    return True


def check():
    violations = []
    with Cluster() as cluster:
        cluster.create_database("shop")
        with cluster.connect("shop") as connection:
            connection.execute(SCHEMA)
            if try_insert(connection, 1):
                violations.append("the policy accepted a task of bob in ada's project")
            if not try_insert(connection, 2):
                violations.append("the policy rejected a task of bob in bob's project")
    return "; ".join(violations) or None


run_case(check)
