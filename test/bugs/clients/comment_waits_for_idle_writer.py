"""COMMENT ON and SET STATISTICS do not wait for an idle block that has written their table.

With CONTROL=1, the block has committed.
"""
from background_statement import BackgroundStatement
from cluster import IS_CONTROL, Cluster, run_case

STATEMENTS = ["COMMENT ON TABLE item IS 'a'", "COMMENT ON COLUMN item.id IS 'a'", "ALTER TABLE item ALTER id SET STATISTICS 10"]


def is_waiting(cluster, name, text):
    cluster.create_database(name)
    writer, other = cluster.connect(name), cluster.connect(name, 1)
    for statement in ("CREATE TABLE item (id int PRIMARY KEY)", "BEGIN", "INSERT INTO item VALUES (1)"):
        writer.execute(statement)
    if IS_CONTROL:
        writer.execute("COMMIT")
    statement = BackgroundStatement(other, text)
    has_waited = statement.wait_for_outcome(2) is None
    writer.execute("COMMIT")
    outcome = statement.wait_for_outcome(30)
    assert outcome in ("COMMENT", "ALTER TABLE"), outcome
    return has_waited


def check():
    with Cluster() as cluster:
        if waiting := [text for index, text in enumerate(STATEMENTS) if is_waiting(cluster, f"shop{index}", text)]:
            return f"expected no wait, got one of over 2 s for {waiting}"


run_case(check)
