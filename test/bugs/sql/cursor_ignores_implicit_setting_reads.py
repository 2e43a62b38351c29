"""A stored cursor returns values of an earlier IntervalStyle, extra_float_digits or search_path, or an earlier row of pg_settings.

After a change of a setting that its query reads, a cursor computes its rows again or gives 0A000 (docs/sql.md). SessionWatch learns only
of named reads, the time zone and catalog functions, not of casts to text. OpenCursor keeps no watch for a query of pg_settings without calls.
CONTROL=1 changes each setting before the cursor opens.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE TABLE sample (duration interval, ratio float8, relation regclass); INSERT INTO sample VALUES ('1 day', 0.1::float8 + 0.2, 'sample');
CREATE FUNCTION open_setting() RETURNS void LANGUAGE plpgsql AS $$
DECLARE c refcursor := 'c'; BEGIN OPEN c FOR SELECT setting FROM pg_settings WHERE name = 'application_name'; END$$"""
SCENARIOS = [
    ("DECLARE c SCROLL CURSOR FOR SELECT duration::text FROM public.sample", "IntervalStyle = iso_8601", "P1D"),
    ("DECLARE c SCROLL CURSOR FOR SELECT ratio::text FROM public.sample", "extra_float_digits = 0", "0.3"),
    ("DECLARE c SCROLL CURSOR FOR SELECT relation::text FROM public.sample", "search_path = pg_catalog", "public.sample"),
    ("SELECT open_setting()", "application_name = report", "report"),
]


def check():
    with Cluster("--storage-nodes", "1", "--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute(SCHEMA)
        violations = []
        for declaration, assignment, expected in SCENARIOS:
            connection.execute(f"BEGIN; SET {assignment}; {declaration}" if IS_CONTROL else f"BEGIN; {declaration}; SET {assignment}")
            try:
                if (value := connection.execute("FETCH c").fetchone()[0]) != expected:
                    violations.append(f"{value!r} after SET {assignment}")
            except psycopg.errors.FeatureNotSupported:
                pass
            connection.execute("ROLLBACK")
        return "; ".join(violations)


run_case(check)
