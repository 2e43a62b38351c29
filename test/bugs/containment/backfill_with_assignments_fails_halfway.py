"""On the default budget, a lone backfill that fills an array before each INSERT is slowed, and finishes.

docs/budgets.md: each further transaction of an expensive routine waits at its first statement until the debt is repaid.
Only frame.startQuery, utility statements and EndTransaction call PaceTransaction. Assignments of scalar expressions do not, so they run in the debt
of the last COMMIT, and their first cost report gets 53400 once that exceeds 30 s of the rate. The control starts each batch with PERFORM 1.
"""
import psycopg
from cluster import IS_CONTROL, Cluster, run_case

BATCH_COUNT, BATCH_SIZE = 4, 18_000


def check():
    with Cluster() as cluster:
        cluster.create_database("shop", {})
        connection = cluster.connect("shop")
        connection.execute("CREATE TABLE items (name text PRIMARY KEY, description text)")
        try:
            connection.execute(f"""DO $$ DECLARE names text[]; BEGIN FOR batch_index IN 1..{BATCH_COUNT} LOOP
                {"PERFORM 1;" if IS_CONTROL else ""}
                FOR item_index IN 1..{BATCH_SIZE} LOOP names[item_index] := md5(batch_index || '-' || item_index); END LOOP;
                INSERT INTO items SELECT unnest(names), repeat('x', 2000);
                COMMIT;
            END LOOP; END $$""")
        except psycopg.errors.ConfigurationLimitExceeded as error:
            operator_uri = cluster.call_admin("POST", "/v1/databases/shop/operator-login", {})[1]["connection_uri"]
            row_count = psycopg.connect(operator_uri).execute("SELECT count(*) FROM items").fetchone()[0]
            return f"the backfill got 53400 after {row_count} of {BATCH_COUNT * BATCH_SIZE} rows, in {error.diag.context}"
    return None


run_case(check)
