"""Under an autoscaling budget, a lone backfill gets 53400 at the end of its burst, in place of being slowed, if a batch costs over 30 s of the base rate.

That depends on how much of the burst the last batch has left, so the case tries bursts that span the cost of one batch, about 600 RU.
Promise: docs/budgets.md says that an expensive routine that commits is slowed to the base rate, and gets 53400 only under a hard ceiling.
Cause: PaceRoutine misses a debt that is below ReportThreshold and unreported. In the next batch, the debt then exceeds that batch's own cost.
CONTROL=1 raises the base rate from 10 to 100 RU per second.
"""
from background_statement import BackgroundStatement
from cluster import IS_CONTROL, Cluster, run_case
from debt_steps import ELASTIC_BUDGET

BACKFILL = "DO $$ BEGIN FOR batch IN 1..100 LOOP UPDATE item SET version = version + 1; COMMIT; END LOOP; END $$"


def check():
    with Cluster() as cluster:
        calls = {}
        for burst in range(5000, 5800, 40):
            cluster.create_database(f"shop{burst}", {**ELASTIC_BUDGET, "ru_per_second": 100 if IS_CONTROL else 10, "burst_ru": burst})
            connection = cluster.connect(f"shop{burst}", options="-c statement_timeout=5s")
            connection.execute("CREATE TABLE item (id int PRIMARY KEY, version int); INSERT INTO item SELECT generate_series(1, 1000), 0")
            calls[burst] = BackgroundStatement(connection, BACKFILL)
        if refused_bursts := [burst for burst, call in calls.items() if call.wait_for_outcome(30) == "53400"]:
            return f"expected each backfill to wait until statement_timeout, got 53400 with burst_ru {refused_bursts}"


run_case(check)
