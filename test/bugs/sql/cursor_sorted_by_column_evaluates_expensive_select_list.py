"""On the default budget, the first FETCH of a text search that is sorted by an unindexed column does not get 53400.

PostgreSQL 17 evaluates a cursor's expensive select items above its sort.
With CONTROL=1, the select list has no ts_headline.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE TABLE article (id int PRIMARY KEY, body text, rank int);
INSERT INTO article SELECT id, repeat('the quick brown fox jumps over lazy dogs ', 25), -id FROM generate_series(1, 20000) id
"""
SELECT_ITEM = "body" if IS_CONTROL else "ts_headline(repeat(body, 4), to_tsquery('fox'))"
DECLARE = f"DECLARE results CURSOR FOR SELECT {SELECT_ITEM} FROM article ORDER BY rank"


def check() -> str | None:
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop", budget={})
        connection = cluster.connect("shop")
        connection.execute(SCHEMA)
        try:
            with connection.transaction():
                connection.execute(DECLARE)
                connection.execute("FETCH 10 FROM results")
        except psycopg.errors.ConfigurationLimitExceeded as error:
            return f"FETCH 10 gave 53400 ({error.diag.message_hint}), expected 10 rows"
        return None


run_case(check)
