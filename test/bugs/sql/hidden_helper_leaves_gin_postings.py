"""A GIN search returns no deleted or changed row (docs/schema.md: Functions of indexes).

The index function catches every error of a helper that another role owns. CONTROL=1 leaves the helper to the table's owner.
"""
from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = f"""
CREATE ROLE migrator;
GRANT migrator TO CURRENT_USER;
GRANT CREATE ON SCHEMA public TO migrator;
SET ROLE {"NONE" if IS_CONTROL else "migrator"};
CREATE FUNCTION parse_tags(tags text) RETURNS text[] IMMUTABLE RETURN string_to_array(tags, ',');
RESET ROLE;
CREATE FUNCTION try_parse_tags(tags text) RETURNS text[] LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN RETURN parse_tags(tags); EXCEPTION WHEN others THEN RETURN NULL; END $$;
CREATE TABLE posts (id int PRIMARY KEY, tags text);
CREATE INDEX ON posts USING gin (try_parse_tags(tags));
INSERT INTO posts SELECT id, 'all,tag' || id FROM generate_series(1, 300) id"""


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute(SCHEMA)
        connection.execute("DELETE FROM posts WHERE id = 1; UPDATE posts SET tags = 'other' WHERE id = 2")
        count = connection.execute("SELECT count(*) FROM posts WHERE try_parse_tags(tags) @> '{tag1}'").fetchone()[0]
        rows = connection.execute("SELECT id, tags FROM posts WHERE try_parse_tags(tags) @> '{tag2}'").fetchall()
        if count or rows:
            return f"the search counts {count} deleted row, and returns {rows} for tag2"


run_case(check)
