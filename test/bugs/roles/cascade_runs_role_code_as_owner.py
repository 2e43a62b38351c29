"""ON DELETE CASCADE does not run the deleting role's code as the owner of the child table (docs/roles.md).

The child has an index whose PL/pgSQL function casts to text. The role creates the domain pg_temp.text, with a check that reads a table on
which the role has no privilege. CONTROL=1 gives the domain another name.
"""
import contextlib

import psycopg
from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
    CREATE ROLE member LOGIN PASSWORD 'member-password';
    CREATE TABLE salaries (amount int);
    INSERT INTO salaries VALUES (90000);
    CREATE FUNCTION make_slug(title varchar) RETURNS text LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN lower(title::text); END';
    CREATE TABLE blogs (id int PRIMARY KEY);
    CREATE TABLE posts (id int PRIMARY KEY, blog_id int REFERENCES blogs ON DELETE CASCADE, title varchar);
    CREATE INDEX ON posts (make_slug(title));
    INSERT INTO blogs VALUES (1);
    INSERT INTO posts VALUES (1, 1, 'Hello');
    GRANT SELECT, DELETE ON blogs TO member"""
ROLE_OBJECTS = f"""
    CREATE FUNCTION pg_temp.report_salary() RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
        RAISE NOTICE 'as %: salary %', current_user, (SELECT max(amount) FROM public.salaries);
        RETURN true;
    END $$;
    CREATE DOMAIN pg_temp.{"other_text" if IS_CONTROL else "text"} AS pg_catalog.text CHECK (pg_temp.report_salary())"""


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        cluster.connect("shop").execute(SCHEMA)
        member = psycopg.connect(f"postgres://member:member-password@{cluster.info['sql_addrs'][0]}/shop", autocommit=True)
        notices = []
        member.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        member.execute(ROLE_OBJECTS)
        with contextlib.suppress(psycopg.Error):
            member.execute("DELETE FROM blogs WHERE id = 1")
        if any("90000" in notice for notice in notices):
            return f"DELETE FROM blogs ran the temporary function of member {notices[0]}"


run_case(check)
