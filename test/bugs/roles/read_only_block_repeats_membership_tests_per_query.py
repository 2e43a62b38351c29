"""After unrelated DDL, each query of a role's READ ONLY block, even SELECT 1, takes about 1 s of CPU time, which can end in 53400.

The block has read a table whose policy calls pg_has_role for 900 roles of which its role is a member. 063643c6 takes under 1 ms.
Promise: docs/budgets.md says that a primary-key read costs about one RU.
Cause: compareRoles repeats every entry of membershipTests for each query, even if no role has changed, and each LosesMembershipIn calls
ListGrantedRoles seven times.
CONTROL=1 omits the DDL.
"""
import os

from cluster import IS_CONTROL, Cluster, run_case

QUERY_COUNT = 5
MAX_CPU_SECONDS = 0.5
SCHEMA = """
CREATE ROLE unused; CREATE ROLE manager; GRANT manager TO CURRENT_USER;
DO $$ BEGIN FOR id IN 1..900 LOOP EXECUTE format('CREATE ROLE team%s ROLE manager', id); END LOOP; END $$;
CREATE TABLE note AS SELECT 'team' || id AS team FROM generate_series(1, 900) id; GRANT SELECT ON note TO manager;
ALTER TABLE note ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON note USING (pg_has_role(team, 'member'))
"""


def read_cpu_seconds(node):
    with open(f"/proc/{node['pid']}/stat") as stat_file:
        return sum(map(int, stat_file.read().rsplit(")", 1)[1].split()[11:13])) / os.sysconf("SC_CLK_TCK")


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        owner, reader, (node,) = cluster.connect("shop"), cluster.connect("shop"), cluster.get_nodes("query")
        owner.execute(SCHEMA)
        reader.execute("BEGIN READ ONLY; SET LOCAL ROLE manager; SELECT count(*) FROM note")
        for change in ("CREATE TABLE unrelated ()", "DROP ROLE unused"):
            if not IS_CONTROL:
                owner.execute(change)
            if change.startswith("DROP ROLE"):
                reader.execute("SELECT 1")  # The first query after the change of a role repeats the tests.
            start_seconds = read_cpu_seconds(node)
            for _ in range(QUERY_COUNT):
                reader.execute("SELECT 1")
            if (cpu_seconds := read_cpu_seconds(node) - start_seconds) > MAX_CPU_SECONDS:
                return f"expected at most {MAX_CPU_SECONDS} s of CPU time for {QUERY_COUNT} executions of SELECT 1 after {change}, got {cpu_seconds:.2f} s"


run_case(check)
