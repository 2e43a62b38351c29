-- PostgreSQL runs wrap_key as the role that fetches, and gives 42501. baltradb gives 0A000 (docs/sql.md).
CREATE ROLE key_reader;
GRANT key_reader TO CURRENT_USER;
CREATE FUNCTION get_key() RETURNS text LANGUAGE sql STABLE AS $$ SELECT 'secret' $$;
REVOKE ALL ON FUNCTION get_key FROM PUBLIC;
CREATE FUNCTION wrap_key() RETURNS text LANGUAGE plpgsql STABLE AS 'BEGIN RETURN get_key(); END';
CREATE FUNCTION open_keys() RETURNS refcursor LANGUAGE plpgsql SECURITY DEFINER AS $$
DECLARE keys refcursor := 'keys'; BEGIN OPEN keys FOR SELECT wrap_key(); RETURN keys; END $$;
BEGIN;
SET LOCAL ROLE key_reader;
SELECT open_keys();
FETCH keys;
ROLLBACK;
