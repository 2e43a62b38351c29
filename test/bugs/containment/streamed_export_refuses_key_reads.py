"""On the default budget, a throttled export through a portal does not refuse the database's reads by primary key.

One connection repeats one query, and fetches its rows in batches with Execute messages. The control uses FETCH.
With TRIGGER=commit, the expensive work is the COMMIT of one repeated block with a deferred trigger.
"""
import asyncio
import collections
import os
import time

import asyncpg

from cluster import Cluster, IS_CONTROL, LARGE_BUDGET, run_case

IS_COMMIT_TRIGGER = os.environ.get("TRIGGER") == "commit"
EXPORT_TEXT = "SELECT id, day FROM item, generate_series(1, 10) day WHERE md5(name || day) LIKE 'a%'"
ROW_COUNT, BATCH_ROW_COUNT, DURATION_SECONDS = 200_000, 1000, 15


async def run_export(connection):
    async with connection.transaction():
        if IS_COMMIT_TRIGGER:
            await connection.execute("SET CONSTRAINTS ALL " + ("IMMEDIATE" if IS_CONTROL else "DEFERRED"))
            await connection.execute("INSERT INTO job VALUES (gen_random_uuid())")
        elif IS_CONTROL:
            await connection.execute("DECLARE export CURSOR FOR " + EXPORT_TEXT)
            while await connection.fetch(f"FETCH {BATCH_ROW_COUNT} FROM export"):
                pass
        else:
            cursor = await connection.cursor(EXPORT_TEXT)
            while await cursor.fetch(BATCH_ROW_COUNT):
                pass


async def count_outcome(outcomes, operation):
    try:
        await operation
        outcomes["ok"] += 1
    except asyncpg.PostgresError as error:
        outcomes[error.sqlstate] += 1


async def run_workload(url):
    reader, exporter = await asyncpg.connect(url), await asyncpg.connect(url)
    export_outcomes, read_outcomes, deadline = collections.Counter(), collections.Counter(), time.monotonic() + DURATION_SECONDS

    async def repeat_export():
        while time.monotonic() < deadline:
            await count_outcome(export_outcomes, run_export(exporter))

    async def repeat_read():
        while time.monotonic() < deadline:
            await count_outcome(read_outcomes, reader.fetchrow("SELECT name FROM item WHERE id = $1", 1 + read_outcomes.total()))
            await asyncio.sleep(0.05)

    await asyncio.gather(repeat_export(), repeat_read())
    return export_outcomes, read_outcomes


def check():
    with Cluster("--query-nodes", "1") as cluster:
        default_budget = cluster.call_admin("GET", "/v1/default-budget")[1]
        cluster.create_database("shop", LARGE_BUDGET)
        with cluster.connect("shop") as connection:
            connection.execute("CREATE TABLE item (id int PRIMARY KEY, name text); CREATE TABLE job (id uuid PRIMARY KEY)")
            connection.execute(f"INSERT INTO item SELECT n, 'item ' || n FROM generate_series(1, {ROW_COUNT}) n")
            connection.execute("""CREATE FUNCTION check_items() RETURNS trigger LANGUAGE plpgsql AS
                                  $$ BEGIN PERFORM count(md5(name)) FROM item WHERE id < 30000; RETURN NULL; END $$;
                                  CREATE CONSTRAINT TRIGGER check_items AFTER INSERT ON job DEFERRABLE FOR EACH ROW EXECUTE FUNCTION check_items()""")
        assert cluster.call_admin("PATCH", "/v1/databases/shop", {"budget": default_budget})[0] == 200
        export_outcomes, read_outcomes = asyncio.run(run_workload(cluster.get_url("shop")))
        print("exports:", dict(export_outcomes), "reads by key:", dict(read_outcomes))
        if read_outcomes["53400"]:
            return f"{read_outcomes['53400']} of {read_outcomes.total()} reads by primary key got 53400 beside one expensive text"
        return None


run_case(check)
