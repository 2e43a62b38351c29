"""Promise (docs/roles.md, Restores, clones and dumps): a clone has the roles, grants and policies of its source.

The source has the role `preview`, which a policy limits to one of two rows. A clone named `preview` must be refused, or keep that role
distinct from its owner. CONTROL=1 gives the clone another name.
"""
import psycopg

from cluster import PASSWORD, Cluster, IS_CONTROL, run_case


def check():
    with Cluster("--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        cluster.connect("shop").execute("""
            CREATE TABLE item (id int PRIMARY KEY, is_public bool); INSERT INTO item VALUES (1, true), (2, false);
            CREATE ROLE preview; GRANT preview TO shop; GRANT SELECT ON item TO preview;
            ALTER TABLE item ENABLE ROW LEVEL SECURITY; CREATE POLICY public_rows ON item TO preview USING (is_public)""")
        name = "staging" if IS_CONTROL else "preview"
        status, body = cluster.call_admin("POST", "/v1/databases", {"name": name, "password": PASSWORD, "source": {"database": "shop"}})
        if status in (400, 409, 422):
            return None
        assert status == 201, (status, body)
        connection = cluster.connect(name)
        role_count = connection.execute("SELECT count(*) FROM pg_roles WHERE rolname = 'preview'").fetchone()[0]
        try:
            connection.execute("SET ROLE preview")
            rows = connection.execute("SELECT id FROM item ORDER BY id").fetchall()
        except psycopg.errors.InsufficientPrivilege:
            rows = []
        if role_count != 1 or (2,) in rows:
            return f"the clone has {role_count} roles named preview, expected 1; after SET ROLE preview, item has the rows {rows}, expected [(1,)]"


run_case(check)
