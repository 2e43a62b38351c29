"""A PL/pgSQL FOR loop in a function reads its first 10 rows before its body changes a setting of its query (docs/writes.md).

A function loops over the sub-accounts of current_setting('app.account_id'), and sets that variable to each while it bills it.
It bills all three, as in PostgreSQL 17. CONTROL=1 sets another variable in the body.
"""
from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = f"""
CREATE TABLE account (id int PRIMARY KEY, parent_id int);
CREATE TABLE invoice (account_id int);
INSERT INTO account VALUES (1, NULL), (2, 1), (3, 1), (4, 1);
CREATE FUNCTION bill_sub_accounts() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    child_id int;
BEGIN
    FOR child_id IN SELECT id FROM account WHERE parent_id = current_setting('app.account_id')::int LOOP
        PERFORM set_config('{"app.billed_id" if IS_CONTROL else "app.account_id"}', child_id::text, true);
        INSERT INTO invoice VALUES (child_id);
    END LOOP;
END $$;
"""


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        with cluster.connect("shop") as connection:
            connection.execute(SCHEMA)
            connection.execute("SET app.account_id = '1'")
            connection.execute("SELECT bill_sub_accounts()")
            account_ids = sorted(account_id for account_id, in connection.execute("SELECT account_id FROM invoice"))
    return None if account_ids == [2, 3, 4] else f"expected invoices for the accounts [2, 3, 4], got {account_ids}"


run_case(check)
