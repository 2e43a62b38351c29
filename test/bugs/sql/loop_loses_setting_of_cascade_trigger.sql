-- A setting keeps each change by a trigger that the query of a loop reaches through a cascade.
CREATE TABLE parent (id int PRIMARY KEY);
CREATE TABLE child (parent_id int REFERENCES parent ON DELETE CASCADE);
INSERT INTO parent SELECT generate_series(1, 99);
INSERT INTO child TABLE parent;
CREATE FUNCTION count_deletion() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN PERFORM set_config('app.row_count', (current_setting('app.row_count')::int + 1)::text, true); RETURN NULL; END $$;
CREATE TRIGGER count_deletion AFTER DELETE ON child FOR EACH ROW EXECUTE FUNCTION count_deletion();
CREATE FUNCTION delete_parent(int) RETURNS int LANGUAGE sql AS 'DELETE FROM parent WHERE id = $1 RETURNING id';
BEGIN;
SET LOCAL app.row_count = 0;
DO $$ DECLARE deleted_id int; BEGIN FOR deleted_id IN SELECT delete_parent(i) FROM generate_series(1, 99) i LOOP END LOOP; END $$;
SHOW app.row_count;
COMMIT;
