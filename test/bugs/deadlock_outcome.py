"""Verifies a deadlock of two transfers that no replay may resolve."""

import psycopg


def verify_single_commit(connection: psycopg.Connection, outcomes: list[str | None], balances_by_transfer: list[list[int]]) -> str | None:
    """Returns a violation unless one of outcomes is 40P01, as in PostgreSQL, and account holds the other transfer's balances."""
    if set(outcomes) != {"40P01", "UPDATE 1"}:
        return f"expected one commit and one 40P01, got {outcomes}"
    expected = balances_by_transfer[outcomes.index("UPDATE 1")]
    balances = [row[0] for row in connection.execute("SELECT balance FROM account ORDER BY id")]
    return None if balances == expected else f"expected the balances {expected}, got {balances}"
