"""After the upgrade from format 1, a view over a function that returns a table's rows depends on columns that it does not use.

`DROP COLUMN ... CASCADE` then drops the view. Needs BALTRADB_PREVIOUS. CONTROL=1 creates the schema on the current release.
"""
import os
import tempfile

from cluster import BALTRADB, IS_CONTROL, Cluster, run_case


def check():
    with tempfile.TemporaryDirectory(prefix="baltradb-case-") as directory:
        with Cluster(binary=BALTRADB if IS_CONTROL else os.environ["BALTRADB_PREVIOUS"], directory=directory) as cluster:
            cluster.create_database("shop")
            with cluster.connect("shop") as connection:
                connection.execute("create table item (id int primary key, note text); insert into item values (1, 'unused')")
                connection.execute("create function list_items() returns setof item language sql as 'select * from item'")
                connection.execute("create view item_id as select id from list_items()")
                connection.execute("create materialized view saved_id as select id from list_items()")
        with Cluster(directory=directory) as cluster, cluster.connect("shop") as connection:
            connection.execute("alter table item drop column note cascade")
            if missing := [name for name in ("item_id", "saved_id") if not connection.execute("select to_regclass(%s)", [name]).fetchone()[0]]:
                return f"DROP COLUMN note CASCADE dropped {missing}, which do not use it"


run_case(check)
