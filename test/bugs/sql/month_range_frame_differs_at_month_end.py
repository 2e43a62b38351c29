"""A RANGE frame with an offset in months has PostgreSQL 17's rows at the end of a month.

Promise: docs/queries.md. CONTROL=1 uses an offset of 30 days.
"""
from cluster import IS_CONTROL, Cluster, run_case

QUERY = f"""
SELECT sum(amount) OVER (ORDER BY paid_at RANGE '{"30 days" if IS_CONTROL else "1 month"}' PRECEDING)
FROM (VALUES (timestamp '2024-02-29 06:00', 1), ('2024-03-30 12:00', 2), ('2024-03-31 00:00', 4)) AS payment (paid_at, amount)
ORDER BY paid_at
"""


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        with cluster.connect("shop") as connection:
            totals = [total for total, in connection.execute(QUERY)]
    return None if totals == [1, 2, 6] else f"expected the totals [1, 2, 6], got {totals}"


run_case(check)
