"""README.md, "no retry loop": concurrent calls of a procedure that commits succeed, as in PostgreSQL.

Two connections call a procedure that commits in a loop, in a database that has not run it yet. With CONTROL=1, one call precedes them.
"""
from background_statement import BackgroundStatement
from cluster import Cluster, IS_CONTROL, run_case

DATABASE_COUNT = 10
SCHEMA = """
    CREATE TABLE card (position int);
    CREATE PROCEDURE append_cards() LANGUAGE plpgsql AS $$ BEGIN
        FOR index IN 1..50 LOOP
            COMMIT;
            INSERT INTO card SELECT coalesce(max(position), 0) + 1 FROM card;
        END LOOP;
    END $$"""


def check():
    with Cluster() as cluster:
        outcomes = []
        for index in range(DATABASE_COUNT):
            cluster.create_database(f"board-{index}")
            connections = [cluster.connect(f"board-{index}", query_index) for query_index in (0, 1)]
            connections[0].execute(SCHEMA)
            if IS_CONTROL:
                connections[0].execute("CALL append_cards()")
            calls = [BackgroundStatement(connection, "CALL append_cards()") for connection in connections]
            outcomes += [call.wait_for_outcome(20) for call in calls]
        errors = [outcome for outcome in outcomes if outcome != "CALL"]
        if errors:
            return f"{len(errors)} of {len(outcomes)} calls failed, with {set(errors)}"


run_case(check)
