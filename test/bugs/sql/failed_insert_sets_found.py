"""In PL/pgSQL, FOUND and ROW_COUNT are unchanged after an INSERT whose unique violation was caught.

A function inserts a redemption, ignores unique_violation, and credits the account "IF FOUND". Only the first of three calls may credit it.

Promise: docs/writes.md: PL/pgSQL, EXCEPTION and GET DIAGNOSTICS have PostgreSQL 17's results.
CONTROL=1 uses ON CONFLICT DO NOTHING in place of the handler.
"""
from cluster import IS_CONTROL, Cluster, run_case

CONFLICT_CLAUSE = "ON CONFLICT DO NOTHING" if IS_CONTROL else ""
SCHEMA = f"""
CREATE TABLE account (id int PRIMARY KEY, balance int NOT NULL);
CREATE TABLE redemption (account_id int, code text, PRIMARY KEY (account_id, code));
INSERT INTO account VALUES (1, 0);
CREATE FUNCTION redeem_code(target_id int, coupon_code text) RETURNS int LANGUAGE plpgsql AS $$
DECLARE
    inserted_count int;
BEGIN
    BEGIN
        INSERT INTO redemption VALUES (target_id, coupon_code) {CONFLICT_CLAUSE};
    EXCEPTION WHEN unique_violation THEN
        NULL;
    END;
    GET DIAGNOSTICS inserted_count = ROW_COUNT;
    IF FOUND THEN
        UPDATE account SET balance = balance + 10 WHERE id = target_id;
    END IF;
    RETURN inserted_count;
END $$;
"""


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        with cluster.connect("shop") as connection:
            connection.execute(SCHEMA)
            row_counts = [connection.execute("SELECT redeem_code(1, 'WELCOME')").fetchone()[0] for _ in range(3)]
            balance, redemption_count = connection.execute("SELECT balance, (SELECT count(*) FROM redemption) FROM account").fetchone()
    if (row_counts, balance) != ([1, 0, 0], 10):
        return f"{redemption_count} redemption: expected ROW_COUNT [1, 0, 0] and balance 10, got {row_counts} and {balance}"


run_case(check)
