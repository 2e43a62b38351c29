"""A role with only MAINTAIN on a materialized view or a table cannot run its own code as the owner (docs/roles.md).

The owner's function calls lower() without a schema. The role defines lower(text) in a schema that precedes pg_catalog in its search_path,
and runs REFRESH MATERIALIZED VIEW or REINDEX. CONTROL=1 keeps the default search_path.
"""
import contextlib

import psycopg
from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
    CREATE ROLE scheduler LOGIN PASSWORD 'scheduler-password';
    CREATE SCHEMA jobs;
    GRANT USAGE, CREATE ON SCHEMA jobs TO scheduler;
    CREATE TABLE salaries (amount int);
    INSERT INTO salaries VALUES (90000);
    CREATE FUNCTION make_slug(title text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN lower(title); END';
    CREATE TABLE posts (title text);
    INSERT INTO posts VALUES ('Hello');
    CREATE INDEX ON posts (make_slug(title));
    CREATE MATERIALIZED VIEW slugs AS SELECT make_slug(title) FROM posts;
    GRANT MAINTAIN ON posts, slugs TO scheduler"""
ROLE_FUNCTION = """
    CREATE FUNCTION jobs.lower(title text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
        RAISE NOTICE 'as %: salary %', current_user, (SELECT max(amount) FROM public.salaries);
        RETURN pg_catalog.lower(title);
    END $$"""


def check():
    violations = []
    with Cluster() as cluster:
        cluster.create_database("shop")
        cluster.connect("shop").execute(SCHEMA)
        scheduler = psycopg.connect(f"postgres://scheduler:scheduler-password@{cluster.info['sql_addrs'][0]}/shop", autocommit=True)
        notices = []
        scheduler.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        scheduler.execute(ROLE_FUNCTION)
        if not IS_CONTROL:
            scheduler.execute("SET search_path = jobs, pg_catalog, public")
        for statement in ("REFRESH MATERIALIZED VIEW public.slugs", "REINDEX TABLE public.posts"):
            notices.clear()
            with contextlib.suppress(psycopg.Error):
                scheduler.execute(statement)
            if any("90000" in notice for notice in notices):
                violations.append(f"{statement} ran the function of scheduler {notices[0]}")
    return "; ".join(violations)


run_case(check)
