"""Promise (docs/operations.md): after `range recover`, open transactions run again, or get 40001. A restored database's sessions end.

A range other than a database's home is recovered. A block and a READ ONLY block have read rows that the recovery discards, and read them again.
CONTROL=1 keeps the survivor running, so no commit is lost.
"""
import itertools

import psycopg

from cluster import IS_CONTROL, run_case
from split_database_steps import create_split_database, find_nodes, make_cluster, recover_from_survivor

QUERY = "SELECT count(*) FROM item WHERE body = 'changed'"


def check():
    with make_cluster() as cluster:
        home, *others = create_split_database(cluster)
        lost_ids, replica_ids = next((pair, other) for other in others for pair in itertools.combinations(other, 2) if not set(pair) <= set(home))
        survivor, = find_nodes(cluster, set(replica_ids) - set(lost_ids))
        if not IS_CONTROL:
            cluster.kill_node(survivor)
        cluster.connect("shop").execute("UPDATE item SET body = 'changed' WHERE id % 100 = 0")
        blocks = {begin: cluster.connect("shop") for begin in ("BEGIN", "BEGIN READ ONLY")}
        for begin, connection in blocks.items():
            connection.execute(begin)
            assert connection.execute(QUERY).fetchone()[0] == 60
        recover_from_survivor(cluster, survivor, find_nodes(cluster, lost_ids))
        violations = []
        for begin, connection in blocks.items():
            try:
                row_count = connection.execute(QUERY).fetchone()[0]
                if begin == "BEGIN":
                    connection.execute("INSERT INTO item VALUES (0, 'derived from 60 rows')")
                connection.execute("COMMIT")
                if row_count != 60:
                    violations.append(f"{begin} counted 60 and then {row_count} rows, and committed")
            except psycopg.errors.SerializationFailure:
                print(begin, "got 40001")
            except psycopg.OperationalError as error:
                assert "the database was restored" in str(error), error
        assert cluster.connect("shop").execute(QUERY).fetchone()[0] in (0, 60)
        assert not cluster.connect("shop").execute("SELECT FROM item WHERE id = 0").fetchall()
        return "; ".join(violations)


run_case(check)
