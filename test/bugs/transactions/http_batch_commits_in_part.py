"""Promise: an HTTP batch is one transaction, and one that fails has no effect.

A batch has COMMIT or ROLLBACK among its statements, as when a migration file is split at its semicolons. Rejecting such a batch is accepted.
With CONTROL=1, those statements are left out.
"""
import json
import urllib.error
import urllib.request

from cluster import Cluster, IS_CONTROL, run_case


def send_batch(cluster, statements, is_read_only):
    """Returns the HTTP status."""
    queries = [{"query": text, "params": []} for text in statements if not (IS_CONTROL and text in ("COMMIT", "ROLLBACK"))]
    headers = {"Neon-Connection-String": cluster.get_url("shop"), "Neon-Batch-Read-Only": json.dumps(is_read_only)}
    try:
        return urllib.request.urlopen(urllib.request.Request(cluster.info["admin_urls"][0] + "/sql", json.dumps({"queries": queries}).encode(), headers)).status
    except urllib.error.HTTPError as error:
        return error.code


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        connection, violations = cluster.connect("shop"), []
        connection.execute("CREATE TABLE item (id int PRIMARY KEY)")
        for statements, is_read_only, accepted_outcomes in (
                (["INSERT INTO item VALUES (1)", "COMMIT", "SELECT 1 / 0"], False, [(400, [])]),
                (["INSERT INTO item VALUES (1)", "ROLLBACK", "INSERT INTO item VALUES (2)"], False, [(400, []), (200, [1, 2])]),
                (["COMMIT", "INSERT INTO item VALUES (1)"], True, [(400, [])])):
            outcome = send_batch(cluster, statements, is_read_only), sorted(row[0] for row in connection.execute("DELETE FROM item RETURNING id"))
            if outcome not in accepted_outcomes:
                violations.append(f"{'read-only ' if is_read_only else ''}batch {statements} gave status {outcome[0]} and stored {outcome[1]}")
        return "; ".join(violations)


run_case(check)
