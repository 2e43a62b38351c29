"""A block's read gets 55P03 for an uncommitted write of a hidden row, under a policy that storage can test and without a secondary index.

Promise (docs/roles.md): such a read waits only if storage cannot test the policy, or the write changes an index entry that it reads.
Causes: fields.Summarize returns UnknownRow for a row whose short fields exceed 1 KiB, and a digest, which passes every comparison, for a value
above 64 bytes. A statement that locks a row and then does not write it never calls RequirePreciseWriteLocks, so its tentative lock stays.
CONTROL=1 commits the owner's statement first.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

COLUMNS = "".join(f", detail_{index} text" for index in range(40))
SCHEMA = f"""
CREATE ROLE member;
GRANT member TO CURRENT_USER;
CREATE TABLE account (id int PRIMARY KEY, author text, note text{COLUMNS});
INSERT INTO account VALUES (1, 'bob', ''{", md5('')" * 40});
INSERT INTO account VALUES (2, repeat('b', 64), ''), (3, 'bob', '');
ALTER TABLE account ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON account USING (author = 'ada');
GRANT SELECT ON account TO member"""
WRITES = {
    "wide row": (1, "UPDATE account SET note = 'x' WHERE id = 1"),
    "long policy value": (2, "UPDATE account SET note = 'x' WHERE id = 2"),
    "skipped insert": (3, "INSERT INTO account VALUES (3, 'bob') ON CONFLICT DO NOTHING")}


def check():
    failures = []
    with Cluster() as cluster:
        cluster.create_database("shop", {})
        owner, member = cluster.connect("shop"), cluster.connect("shop")
        owner.execute(SCHEMA)
        member.execute("SET ROLE member; SET lock_timeout = 100")
        for name, (row_id, statement) in WRITES.items():
            owner.execute("BEGIN")
            owner.execute(statement)
            if IS_CONTROL:
                owner.execute("COMMIT")
            try:
                with member.transaction():
                    member.execute(f"SELECT * FROM account WHERE id = {row_id}")
            except psycopg.errors.LockNotAvailable:
                failures.append(name)
            owner.execute("ROLLBACK")
    return f"the read of a hidden row got 55P03, expected 0 rows: {failures}" if failures else None


run_case(check)
