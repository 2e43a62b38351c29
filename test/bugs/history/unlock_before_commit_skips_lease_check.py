"""Promise: a session that has lost the lease of its advisory lock cannot commit a write.

The holders' query node is paused until another connection has acquired each lock and has committed under it. Each former holder
then writes and unlocks in one transaction. With CONTROL=1 it unlocks only after that transaction.
"""

import signal

from background_statement import execute_statement
from cluster import IS_CONTROL, Cluster, run_case

WRITE, UNLOCK = "UPDATE job SET owner = 'former' WHERE id = {id}", "SELECT pg_advisory_unlock({id})"
FORMS = {
    "block": ["BEGIN", WRITE, UNLOCK, "COMMIT"],
    "query of two statements": [f"{WRITE}; {UNLOCK}"],
    "RETURNING": [WRITE + " RETURNING pg_advisory_unlock(id)"],
    "procedure": ["CALL finish_job({id})"],
}
SCHEMA = """
CREATE TABLE job (id int PRIMARY KEY, owner text); INSERT INTO job SELECT generate_series(0, 3);
CREATE PROCEDURE finish_job(job_id int) LANGUAGE plpgsql AS $$ BEGIN
    UPDATE job SET owner = 'former' WHERE id = job_id;
    PERFORM pg_advisory_unlock(job_id);
END $$"""


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        new_holder, former_holders = cluster.connect("shop", 1), [cluster.connect("shop", 0) for _ in FORMS]
        new_holder.execute(SCHEMA)
        for job_id, connection in enumerate(former_holders):
            connection.execute(f"SELECT pg_advisory_lock({job_id})")
        query_node = cluster.get_nodes("query")[0]
        cluster.signal_node(query_node, signal.SIGSTOP)
        for job_id in range(len(FORMS)):
            new_holder.execute(f"SELECT pg_advisory_lock({job_id})")
        new_holder.execute("UPDATE job SET owner = 'new'")
        cluster.signal_node(query_node, signal.SIGCONT)

        committed_forms = []
        for job_id, (form, statements) in enumerate(FORMS.items()):
            outcomes = [execute_statement(former_holders[job_id], statement.format(id=job_id)) for statement in ([WRITE, UNLOCK] if IS_CONTROL else statements)]
            owner = new_holder.execute(f"SELECT owner FROM job WHERE id = {job_id}").fetchone()[0]
            print(f"{form}: outcomes {outcomes}, owner {owner}")
            if owner != "new":
                committed_forms.append(form)
        if committed_forms:
            return f"a former holder overwrote the row while another connection held the advisory lock: {committed_forms}"


run_case(check)
