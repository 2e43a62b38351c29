"""A DELETE does not evaluate the key of a row that a partial index omits (docs/schema.md: Functions of indexes).

The key function does not terminate for that row. CONTROL=1 has a predicate without a function.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

PREDICATE = "value > 0" if IS_CONTROL else "is_positive(value)"
SCHEMA = f"""
CREATE FUNCTION is_positive(value int) RETURNS bool IMMUTABLE RETURN value > 0;
CREATE FUNCTION count_trailing_zeros(value int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$
DECLARE zero_count int := 0;
BEGIN
  WHILE value % 10 = 0 LOOP
    value := value / 10;
    zero_count := zero_count + 1;
  END LOOP;
  RETURN zero_count;
END $$;
CREATE TABLE amounts (value int);
CREATE INDEX ON amounts (count_trailing_zeros(value)) WHERE {PREDICATE};
INSERT INTO amounts VALUES (0), (100)"""


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute(SCHEMA)
        connection.execute("SET statement_timeout = '5s'")
        try:
            connection.execute("DELETE FROM amounts WHERE value = 0")
        except psycopg.errors.QueryCanceled:
            return "the DELETE of one row that the index omits did not end within 5 s"


run_case(check)
