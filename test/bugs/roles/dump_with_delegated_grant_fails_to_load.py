"""A dump loads, with the same grantor, if a role other than an object's owner has granted a privilege.

pg_dump writes that grant between SET SESSION AUTHORIZATION and RESET SESSION AUTHORIZATION.
Promise: docs/roles.md, "Restores, clones and dumps". With CONTROL=1 the owner makes both grants.
"""
import subprocess

from cluster import IS_CONTROL, Cluster, run_case

ROLES = "CREATE ROLE lead; CREATE ROLE developer; GRANT lead, developer TO CURRENT_USER"
GET_GRANTOR = "SELECT grantor::regrole::text FROM pg_class, aclexplode(relacl) WHERE relname = 'notes' AND grantee = 'developer'::regrole"


def check():
    with Cluster() as cluster:
        for name in ("source_shop", "target_shop"):
            cluster.create_database(name)
            cluster.connect(name).execute(ROLES)
        source = cluster.connect("source_shop")
        source.execute("CREATE TABLE notes (id int); GRANT SELECT ON notes TO lead WITH GRANT OPTION")
        source.execute(("" if IS_CONTROL else "SET LOCAL ROLE lead; ") + "GRANT SELECT ON notes TO developer")
        expected = source.execute(GET_GRANTOR).fetchone()[0].replace("source_shop", "target_shop")
        dump = subprocess.run(["pg_dump", cluster.get_url("source_shop")], capture_output=True, text=True, timeout=60, check=True).stdout
        load = subprocess.run(["psql", "-Xq", cluster.get_url("target_shop")], input=dump.replace("source_shop", "target_shop"),
                              capture_output=True, text=True, timeout=60, check=True)
        actual = cluster.connect("target_shop").execute(GET_GRANTOR).fetchall()
        if "ERROR" in load.stderr or actual != [(expected,)]:
            return f"the load printed {load.stderr.strip()!r}, and the grantor of developer's privilege is {actual}, expected {expected}"


run_case(check)
