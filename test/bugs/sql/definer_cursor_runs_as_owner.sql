-- PostgreSQL runs the functions of a definer's cursor as the role that fetches. baltradb gives 0A000 if they can observe that role (docs/sql.md).
CREATE ROLE cursor_reader;
GRANT cursor_reader TO CURRENT_USER;
CREATE TABLE notes (id int);
INSERT INTO notes VALUES (1);
ALTER TABLE notes ENABLE ROW LEVEL SECURITY;
GRANT SELECT ON notes TO cursor_reader;
CREATE FUNCTION count_notes() RETURNS bigint LANGUAGE plpgsql STABLE AS 'BEGIN RETURN (SELECT count(*) FROM notes); END';
CREATE FUNCTION open_count() RETURNS refcursor LANGUAGE plpgsql SECURITY DEFINER
  AS $$ DECLARE counted refcursor := 'counted'; BEGIN OPEN counted FOR SELECT count_notes(); RETURN counted; END $$;
BEGIN;
SET LOCAL ROLE cursor_reader;
SELECT open_count();
FETCH counted;
ROLLBACK;
-- Such a cursor moves backward, and does not see the writes that follow OPEN.
CREATE FUNCTION open_users() RETURNS refcursor LANGUAGE plpgsql SECURITY DEFINER AS $$
DECLARE users refcursor := 'users'; factor int := 1;
BEGIN
  OPEN users FOR SELECT id * factor, now() IS NOT NULL FROM notes;
  INSERT INTO notes VALUES (2);
  factor := 10;
  RETURN users;
END $$;
BEGIN;
SET LOCAL ROLE cursor_reader;
SELECT open_users();
FETCH ALL users;
FETCH FIRST users;
ROLLBACK;
BEGIN;
SELECT open_count();
INSERT INTO notes VALUES (3);
FETCH counted;
ROLLBACK;
