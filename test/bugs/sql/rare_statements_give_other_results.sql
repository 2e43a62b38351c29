-- COPY checks the encoding of its header.
CREATE TABLE note (body text);
\copy note FROM PROGRAM 'printf "\377\nrow\n"' (FORMAT csv, HEADER)
SELECT count(*) FROM note;
-- An initial value, and an assignment from another type, are read as seconds before the modifier applies.
CREATE FUNCTION assign_hours() RETURNS text LANGUAGE plpgsql AS $$
DECLARE initial interval hour := '5'; from_literal interval hour; from_text interval hour; from_integer interval hour;
BEGIN
    from_literal := '5'; from_text := '5'::text; from_integer := 5;
    RETURN concat_ws('|', initial, from_literal, from_text, from_integer);
END $$;
SELECT assign_hours();
-- DISTINCT ON a constant key of ROLLUP returns one row.
SELECT count(*) FROM (SELECT DISTINCT ON (key) 7 AS key FROM generate_series(1, 2) GROUP BY ROLLUP (key)) groups;
-- DISCARD ALL leaves a custom parameter empty.
SET app.name = 'a';
DISCARD ALL;
SELECT current_setting('app.name', true) IS NULL;
-- A SCROLL cursor calls its volatile functions again for a row that is fetched twice.
CREATE SEQUENCE counter;
BEGIN;
DECLARE numbers SCROLL CURSOR FOR SELECT nextval('counter') FROM generate_series(1, 2);
FETCH 2 numbers;
FETCH PRIOR numbers;
COMMIT;
