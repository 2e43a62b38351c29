"""DISCARD ALL commits at once, as in PostgreSQL 17, so an error before Sync does not bring back the previous client's settings.

The control sends Sync after DISCARD ALL.
"""
from cluster import IS_CONTROL, Cluster, run_case
from wire import SYNC, WireConnection, encode_bind, encode_execute, encode_parse


def encode_statement(text: str) -> bytes:
    return encode_parse(text) + encode_bind() + encode_execute()


def check() -> str | None:
    with Cluster() as cluster:
        cluster.create_database("shop")
        client = WireConnection(cluster.get_url("shop"))
        client.run_query("SET app.user_id = 7; CREATE TEMP TABLE draft ()")
        client.send(encode_statement("DISCARD ALL"))
        if IS_CONTROL:
            client.send(SYNC)
            client.read_until()
        client.send(encode_statement("SELECT 1 / 0"), SYNC)
        client.read_until()
        row = client.run_query("SELECT current_setting('app.user_id'), to_regclass('draft')")[1]
        if row != ("D", "", None):
            return f"expected an empty setting and no temporary table, got {row[1:]}"


run_case(check)
