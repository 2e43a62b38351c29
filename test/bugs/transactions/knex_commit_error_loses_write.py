"""README.md, "no retry loop": a write that the application has acknowledged survives one node failure.

Knex resolves `await transaction.commit()` even if COMMIT fails. A transaction reads a row and inserts another, the home leader is killed, and a second connection
updates the row that was read. With CONTROL=1, no node is killed. Needs node in PATH, and the packages knex and pg in NODE_PATH.
"""
import subprocess

from background_statement import BackgroundStatement
from cluster import Cluster, IS_CONTROL, run_case

APPLICATION = """
    const knex = require('knex')({client: 'pg', connection: process.argv[1]});
    (async () => {
        const transaction = await knex.transaction();
        const product = await transaction('product').where({id: 1}).first();
        await transaction('purchase').insert({id: 1, price: product.price});
        console.log('inserted');
        await new Promise(resolve => process.stdin.once('data', resolve));
        console.log(await transaction.commit().then(() => 'committed', error => error.code));
        process.exit(0);
    })();"""


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop", 1)
        connection.execute("""
            CREATE TABLE product (id int PRIMARY KEY, price int); CREATE TABLE purchase (id int PRIMARY KEY, price int);
            INSERT INTO product VALUES (1, 10)""")
        with subprocess.Popen(["node", "-e", APPLICATION, cluster.get_url("shop")], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as application:
            assert application.stdout.readline().strip() == "inserted"
            if not IS_CONTROL:
                leader_id = cluster.call_admin("GET", "/v1/databases/shop/ranges")[1]["ranges"][0]["leader_node_id"]
                cluster.kill_node(next(node for node in cluster.get_nodes("storage") if node["node_id"] == leader_id))
            update = BackgroundStatement(connection, "UPDATE product SET price = 11 WHERE id = 1")
            update.wait_for_outcome(3)
            outcome = application.communicate("commit\n", 30)[0].strip()
        update.wait_for_outcome(10)
        if outcome == "committed" and connection.execute("SELECT FROM purchase").rowcount == 0:
            return "transaction.commit() resolved, and the purchase does not exist"


run_case(check)
