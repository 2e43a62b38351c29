-- A difference in docs/writes.md: a routine's COMMIT computes only the remaining rows of a loop's cursor.
-- At a routine's COMMIT, PostgreSQL computes a loop's scrollable cursor again from its first row, and closes a cursor of OPEN.
CREATE SEQUENCE s;
DO $$ DECLARE c CURSOR FOR SELECT nextval('s') FROM generate_series(1, 3); BEGIN FOR r IN c LOOP COMMIT; END LOOP; END $$;
SELECT currval('s');
CREATE SEQUENCE t;
DO $$ DECLARE c CURSOR FOR SELECT nextval('t') FROM generate_series(1, 3); n bigint; BEGIN OPEN c; FETCH c INTO n; COMMIT; END $$;
SELECT currval('t');
