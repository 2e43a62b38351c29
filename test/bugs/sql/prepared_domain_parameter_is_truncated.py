"""EXECUTE rejects an argument that is too long for its parameter's domain, as in PostgreSQL 17 (docs/types.md).

The DELETE must not remove the row WXYZ-000 for the argument WXYZ-0001.

CONTROL=1 declares no parameter type.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = f"""
CREATE DOMAIN sku AS varchar(8);
CREATE TABLE product (code sku PRIMARY KEY);
INSERT INTO product VALUES ('WXYZ-000');
PREPARE delete_product {"" if IS_CONTROL else "(sku)"} AS DELETE FROM product WHERE code = $1::sku RETURNING code;
"""


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        with cluster.connect("shop") as connection:
            connection.execute(SCHEMA)
            try:
                rows = connection.execute("EXECUTE delete_product('WXYZ-0001')").fetchall()
            except psycopg.errors.StringDataRightTruncation:
                return None
    return f"expected 22001, but the statement deleted {rows}"


run_case(check)
