"""UPDATE ... FROM, DELETE ... USING and a write in WITH get 27000 at a row that a trigger of the statement has changed (docs/writes.md).

CONTROL=1 runs the same changes without a join or WITH.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case

SCHEMA = """
CREATE TABLE address (id int PRIMARY KEY, user_id int, is_default boolean, label text);
CREATE FUNCTION keep_one_default() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF NEW.is_default AND NOT OLD.is_default THEN
        UPDATE address SET is_default = false WHERE user_id = NEW.user_id AND id <> NEW.id AND is_default;
    END IF;
    RETURN NEW;
END $$;
CREATE TRIGGER keep_one_default BEFORE UPDATE ON address FOR EACH ROW EXECUTE FUNCTION keep_one_default();
CREATE TABLE category (id int PRIMARY KEY, parent_id int);
CREATE FUNCTION reparent_children() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    UPDATE category SET parent_id = OLD.parent_id WHERE parent_id = OLD.id;
    RETURN OLD;
END $$;
CREATE TRIGGER reparent_children BEFORE DELETE ON category FOR EACH ROW EXECUTE FUNCTION reparent_children();
"""
ROWS = """
TRUNCATE address, category;
INSERT INTO address VALUES (1, 1, false, 'a'), (2, 1, true, 'b'), (3, 1, false, 'c');
INSERT INTO category VALUES (1, NULL), (2, 1), (3, 2);
"""
PLAIN_UPDATE = "UPDATE address SET label = upper(label), is_default = (id = 1)"
PLAIN_DELETE = "DELETE FROM category WHERE id IN (1, 2)"
JOINED_UPDATE = """UPDATE address SET label = v.label, is_default = v.is_default
    FROM (VALUES (1, true, 'A'), (2, false, 'B'), (3, false, 'C')) v (id, is_default, label) WHERE address.id = v.id"""
JOINED_DELETE = "DELETE FROM category USING (VALUES (1), (2)) v (id) WHERE category.id = v.id"
SKIPPED_ADDRESSES = "SELECT id, label FROM address WHERE label <> upper(label)"
SKIPPED_CATEGORIES = "SELECT id FROM category WHERE id IN (1, 2)"


def check():
    cases = [(PLAIN_UPDATE, SKIPPED_ADDRESSES), (PLAIN_DELETE, SKIPPED_CATEGORIES)] if IS_CONTROL else [
        (JOINED_UPDATE, SKIPPED_ADDRESSES), (JOINED_DELETE, SKIPPED_CATEGORIES),
        (f"WITH changed AS ({PLAIN_UPDATE} RETURNING id) SELECT count(*) FROM changed", SKIPPED_ADDRESSES)]
    violations = []
    with Cluster() as cluster:
        cluster.create_database("shop")
        with cluster.connect("shop") as connection:
            connection.execute(SCHEMA)
            for statement, skipped_rows_query in cases:
                connection.execute(ROWS)
                try:
                    command_tag = connection.execute(statement).statusmessage
                except psycopg.Error as error:
                    if error.sqlstate not in ("27000", "0A000"):
                        raise
                    continue
                if skipped_rows := connection.execute(skipped_rows_query).fetchall():
                    violations.append(f"{statement[:28]}... committed with tag {command_tag!r} and skipped rows {skipped_rows}")
    return "; ".join(violations) + "; expected SQLSTATE 27000" if violations else None


run_case(check)
