"""A runaway query that is fetched through a portal is never throttled, and exceeds even max_ru_per_second.

The budget is 1,000 RU/s with a burst of 10,000 RU, and cheap statements autoscale to 3,000 RU/s. Two connections each run one
accidental cross join, and fetch it in batches with Execute messages, as JDBC's setFetchSize, asyncpg's cursor and node's pg-cursor
do. If a batch costs between 50 and 200 RU, the database uses tens of thousands of RU/s without a delay or a 53400, until
autoscale_ru_per_day is spent. The control fetches the same batches with FETCH, and is held to its rate.

Promise: docs/budgets.md: "Expensive statements together stay within ru_per_second and burst_ru"; cheap ones continue
"at up to max_ru_per_second"; a running statement is refused once it has cost more than a burst.
Cause: Meter.SwitchStatement (internal/admission/classifier.go) classifies each such batch as expensive, so Limiter.MarkExpensive
takes its cost out of the ceiling's bucket. Executor.ResumePortal (internal/sql/command/executor.go) names no text, and the batch stays
below MinExpensiveCost, so Limiter.Admit never consults the expensive bucket. No bucket applies.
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
