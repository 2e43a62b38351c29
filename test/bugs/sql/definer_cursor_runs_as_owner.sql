-- A function in the query of a cursor runs as the role that fetches, even if a SECURITY DEFINER function has opened the cursor.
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
