"""A parameter that is cast to a domain over varchar(n), or to an array of one, gets 22001 if it is too long (docs/schema.md).

CONTROL=1 passes the value to the column without a cast, and compares it without a cast.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE DOMAIN sku AS varchar(8);
CREATE TABLE product (code sku PRIMARY KEY);
INSERT INTO product VALUES ('WXYZ-000');
"""
STATEMENTS = [
    ("INSERT INTO product SELECT unnest(%s::sku[])", "{ABCD-1234-XL}"),
    ("DELETE FROM product WHERE code = %s::sku", "WXYZ-0001"),
]
CONTROL_STATEMENTS = [
    ("INSERT INTO product VALUES (%s)", "ABCD-1234-XL"),
    ("DELETE FROM product WHERE code = %s", "WXYZ-0001"),
]


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        with cluster.connect("shop") as connection:
            connection.execute(SCHEMA)
            for statement, argument in CONTROL_STATEMENTS if IS_CONTROL else STATEMENTS:
                try:
                    # psycopg sends a str without a type OID, as node-postgres does for every parameter.
                    connection.execute(statement, [argument])
                except (psycopg.errors.StringDataRightTruncation, psycopg.errors.FeatureNotSupported):
                    pass
            codes = [code for code, in connection.execute("SELECT code::text FROM product ORDER BY 1")]
    if codes != ["WXYZ-000"]:
        return f"expected the unchanged rows ['WXYZ-000'], got {codes}"


run_case(check)
