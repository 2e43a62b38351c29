"""nextval must exceed a last_value that a client has read, also after a split between two transfers. CONTROL=1 leaves out the split."""
from cluster import IS_CONTROL, Cluster, run_case, wait_until
from helpers import wait_until_replicated


def check():
    with Cluster() as cluster:
        def post(action, body=None):
            wait_until(lambda: cluster.call_admin("POST", f"/v1/databases/shop/{action}", body)[0] < 300, 60, action)

        wait_until_replicated(cluster)
        cluster.create_database("shop")
        app = cluster.connect("shop")
        app.execute("CREATE SEQUENCE s")
        for _ in range(100):
            app.execute("SELECT nextval('s')")
        leader_id = wait_until(lambda: cluster.call_admin("GET", "/v1/databases/shop/ranges")[1]["ranges"][0]["leader_node_id"], 60, "a leader")
        post("transfer-leadership", {"node_id": leader_id % 3 + 1})
        last_value = app.execute("SELECT last_value FROM s").fetchone()[0]
        if not IS_CONTROL:
            post("isolate")
        post("transfer-leadership", {"node_id": leader_id})
        if (next_value := app.execute("SELECT nextval('s')").fetchone()[0]) <= last_value:
            return f"nextval is {next_value} after last_value was {last_value}"


run_case(check)
