-- A STABLE function that casts to a domain with CHECK (nextval(...) > 0) takes one value per call.
-- Promise (docs/writes.md): routines and domains have the results of PostgreSQL 17. The counter is temporary, because a busy stored sequence can skip values.
CREATE TEMPORARY SEQUENCE check_count;
CREATE DOMAIN counted_id AS int CHECK (nextval(lower('check_count')::regclass) > 0);
CREATE TABLE items (id int PRIMARY KEY);
INSERT INTO items SELECT generate_series(1, 50);
CREATE FUNCTION exists_directly(item_id int) RETURNS boolean LANGUAGE plpgsql STABLE
  AS $$ BEGIN PERFORM nextval('check_count'); RETURN EXISTS (SELECT FROM items WHERE id = item_id); END $$;
CREATE FUNCTION exists_through_domain(item_id int) RETURNS boolean LANGUAGE plpgsql STABLE
  AS $$ DECLARE checked_id int := item_id::counted_id; BEGIN RETURN EXISTS (SELECT FROM items WHERE id = checked_id); END $$;
SELECT count(*) FROM items WHERE exists_directly(id);
SELECT currval('check_count');
SELECT count(*) FROM items WHERE exists_through_domain(id);
SELECT currval('check_count');
