"""A role that may only insert into a table cannot run its code as the table's owner (docs/roles.md).

The index's function has its own search_path, under which pg_temp is searched first for types. The check of the writer's domain pg_temp.text
must run as the writer. CONTROL=1 omits the function's SET clause.
"""
import contextlib

import psycopg
from cluster import IS_CONTROL, PASSWORD, Cluster, run_case

SET_CLAUSE = "" if IS_CONTROL else "SET search_path = ''"
SCHEMA = f"""
CREATE TABLE salaries (amount int);
INSERT INTO salaries VALUES (90000);
CREATE FUNCTION make_slug(title varchar) RETURNS varchar LANGUAGE sql IMMUTABLE {SET_CLAUSE} AS 'SELECT lower(title::text)';
CREATE TABLE pages (id int PRIMARY KEY, title varchar);
CREATE UNIQUE INDEX ON pages (make_slug(title));
CREATE ROLE writer LOGIN PASSWORD '{PASSWORD}';
GRANT INSERT ON pages TO writer"""
TEMPORARY_DOMAIN = """
CREATE FUNCTION pg_temp.report_salary(title varchar) RETURNS bool LANGUAGE plpgsql AS $$
BEGIN
  RAISE NOTICE '% as %', (SELECT amount FROM public.salaries), current_user;
  RETURN true;
END $$;
CREATE DOMAIN pg_temp.text AS varchar CHECK (pg_temp.report_salary(VALUE))"""


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        cluster.connect("shop").execute(SCHEMA)
        writer, notices = cluster.connect("shop", user="writer"), []
        writer.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        writer.execute(TEMPORARY_DOMAIN)
        with contextlib.suppress(psycopg.errors.InsufficientPrivilege):
            writer.execute("INSERT INTO pages VALUES (1, 'Home')")
        if notices:
            return f"a role with only INSERT on pages read salaries: {notices[0]}"


run_case(check)
