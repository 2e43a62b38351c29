"""Settings in a connection's `options` apply as in PostgreSQL 17, over TCP and HTTP (docs/sql.md, Settings).

The values have a non-ASCII space, an escaped comma and a semicolon. The control uses values without these characters.
"""
import http.client
import json

import psycopg

from cluster import IS_CONTROL, Cluster, run_case

# Each value in `options`, with what PostgreSQL 17 stores.
EXPECTED_VALUES = {"Yamada\\ Taro": "Yamada Taro"} if IS_CONTROL else {"Yamada\u3000Taro": "Yamada\u3000Taro", "a\\,b": "a,b"}
SEARCH_PATH_OPTIONS = "-c%20search_path%3Dstaging%20-c%20app.scopes%3Dread" + ("," if IS_CONTROL else ";") + "write"


def check():
    with Cluster("--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        violations = []
        for written, expected in EXPECTED_VALUES.items():
            try:
                actual = cluster.connect("shop", options="-c app.user_name=" + written).execute("SHOW app.user_name").fetchone()[0]
            except psycopg.OperationalError:  # An error at the login is a correct outcome.
                continue
            if actual != expected:
                violations.append(f"{written!r} became {actual!r}")
        owner = cluster.connect("shop")
        owner.execute("CREATE TABLE items (id int); CREATE SCHEMA staging; CREATE TABLE staging.items (id int)")
        connection = http.client.HTTPConnection(cluster.info["admin_urls"][0].removeprefix("http://"), timeout=30)
        connection.request("POST", "/sql", json.dumps({"query": "INSERT INTO items VALUES (1)"}),
                           {"Neon-Connection-String": f"{cluster.get_url('shop')}?options={SEARCH_PATH_OPTIONS}"})
        connection.getresponse().read()
        if owner.execute("SELECT count(*) FROM public.items").fetchone()[0]:
            violations.append("an HTTP insert with search_path=staging went to public.items")
        return "; ".join(violations) or None


run_case(check)
