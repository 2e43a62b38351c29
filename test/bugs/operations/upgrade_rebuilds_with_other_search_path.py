"""The upgrade's rebuild replaces the database's search_path by `public`, and so stores wrong entries in an index that it marks valid.

The default has citext in the schema `extensions`. VARIANT=shadowed has two functions of one name. Needs BALTRADB_PREVIOUS.
CONTROL=1 puts the extension in `public`, or qualifies the call.
"""
import os
import tempfile

import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = [
    f"create extension citext schema {'public' if IS_CONTROL else 'extensions'}",
    "create table account (id int primary key, email citext)",
    r"create function normalize_email(value citext) returns text immutable language sql as $$ select lower(regexp_replace(value, '@googlemail\.com$', '@gmail.com')) $$",
]
SHADOWED_SCHEMA = [
    "create table account (id int primary key, email text)",
    "create function extensions.fold_case(value text) returns text immutable language sql as 'select lower(value)'",
    "create function public.fold_case(value text) returns text immutable language sql as 'select value'",
    rf"""create function normalize_email(value text) returns text immutable language plpgsql
         as $$ begin return regexp_replace({'extensions.' if IS_CONTROL else ''}fold_case(value), '@googlemail\.com$', '@gmail.com'); end $$""",
]
LOOKUP = "select id from account where normalize_email(email) = 'ann@gmail.com'"


def check():
    is_shadowed = os.environ.get("VARIANT") == "shadowed"
    with tempfile.TemporaryDirectory(prefix="baltradb-case-") as directory:
        with Cluster(binary=os.environ["BALTRADB_PREVIOUS"], directory=directory) as cluster:
            cluster.create_database("shop")
            with cluster.connect("shop") as connection:
                connection.execute(f"create schema extensions; alter database shop set search_path = {'extensions, public' if is_shadowed else 'public, extensions'}")
            with cluster.connect("shop") as connection:
                for statement in SHADOWED_SCHEMA if is_shadowed else SCHEMA:
                    connection.execute(statement)
                connection.execute("create unique index account_email on account (normalize_email(email)); insert into account values (1, 'Ann@GoogleMail.com')")
                assert connection.execute(LOOKUP).fetchall() == [(1,)]
        with Cluster(directory=directory) as cluster, cluster.connect("shop") as connection:
            is_valid = connection.execute("select indisvalid from pg_index where indexrelid = 'account_email'::regclass").fetchone()[0]
            assert connection.execute("select normalize_email(email) from account").fetchall() == [("ann@gmail.com",)]
            found_ids = connection.execute(LOOKUP).fetchall()
            try:
                connection.execute("insert into account values (2, 'Ann@GoogleMail.com')")
            except psycopg.errors.UniqueViolation:
                return None if is_valid and found_ids == [(1,)] else f"indisvalid is {is_valid}, and a lookup of row 1 returned {found_ids}"
            return f"the unique index admitted a duplicate; indisvalid is {is_valid}, and a lookup of row 1 returned {found_ids}"


run_case(check)
