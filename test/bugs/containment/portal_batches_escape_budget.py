"""A runaway query that is fetched through a portal stays within its budget.

Two connections each fetch a cross join with Execute messages, as JDBC's setFetchSize does, in batches of 50 to 200 RU.
The control fetches the same batches with FETCH.
"""
import asyncio
import collections
import time

import asyncpg

from cluster import Cluster, IS_CONTROL, LARGE_BUDGET, run_case
from statement_steps import get_request_units

BUDGET = {"ru_per_second": 1000, "burst_ru": 10_000, "max_ru_per_second": 3000, "autoscale_ru_per_day": 500_000_000}
RUNAWAY_TEXT = "SELECT a.id FROM item a, item b, item c WHERE (a.id + b.id + c.id) % 100 = 0"
BATCH_ROW_COUNT, CONNECTION_COUNT, DURATION_SECONDS = 300, 2, 10


async def fetch_runaway(url, outcomes):
    connection, deadline = await asyncpg.connect(url), time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        try:
            async with connection.transaction():
                cursor = await (connection.execute("DECLARE runaway CURSOR FOR " + RUNAWAY_TEXT) if IS_CONTROL else connection.cursor(RUNAWAY_TEXT))
                while time.monotonic() < deadline:
                    await (connection.fetch(f"FETCH {BATCH_ROW_COUNT} FROM runaway") if IS_CONTROL else cursor.fetch(BATCH_ROW_COUNT))
                    outcomes["ok"] += 1
        except asyncpg.PostgresError as error:
            outcomes[error.sqlstate] += 1
    await connection.close()


async def run_workload(url, outcomes):
    await asyncio.gather(*(fetch_runaway(url, outcomes) for _ in range(CONNECTION_COUNT)))


def check():
    with Cluster("--query-nodes", "1") as cluster:
        cluster.create_database("shop", LARGE_BUDGET)
        with cluster.connect("shop") as connection:
            connection.execute("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item SELECT generate_series(1, 1000)")
        assert cluster.call_admin("PATCH", "/v1/databases/shop", {"budget": BUDGET})[0] == 200
        outcomes, start_units, start_time = collections.Counter(), get_request_units(cluster), time.monotonic()
        asyncio.run(run_workload(cluster.get_url("shop"), outcomes))
        used_units, duration = get_request_units(cluster) - start_units, time.monotonic() - start_time
        # Each of the two buckets has its rate, its burst and as much debt.
        max_units = (BUDGET["ru_per_second"] + BUDGET["max_ru_per_second"]) * duration + 4 * BUDGET["burst_ru"]
        print(f"{used_units:.0f} RU in {duration:.1f} s, limit {max_units:.0f}; {used_units / max(1, outcomes['ok']):.0f} RU per batch; {dict(outcomes)}")
        if used_units > max_units:
            return (f"the database used {used_units / duration:.0f} RU/s with max_ru_per_second {BUDGET['max_ru_per_second']}, "
                    f"and got {outcomes['53400']} refusals")
        return None


run_case(check)
