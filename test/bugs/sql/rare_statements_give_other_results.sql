-- COPY checks the encoding of its header.
CREATE TABLE note (body text);
\copy note FROM PROGRAM 'printf "\377\nrow\n"' (FORMAT csv, HEADER)
SELECT count(*) FROM note;
-- It checks each line before it removes quotes and escapes, and does not split a header that it skips.
\copy note FROM PROGRAM 'printf "\303\"\"\251\n"' (FORMAT csv)
\copy note FROM PROGRAM 'printf "\\\\377\n"'
\copy note FROM PROGRAM 'printf "\\\\377\nrow\n"' (HEADER)
\copy note FROM PROGRAM 'printf "\"body\n"' (FORMAT csv, HEADER)
SELECT * FROM note;
-- An initial value, and an assignment from another type, are read as seconds before the modifier applies.
CREATE FUNCTION assign_hours() RETURNS text LANGUAGE plpgsql AS $$
DECLARE initial interval hour := '5'; from_literal interval hour; from_text interval hour; from_integer interval hour;
BEGIN
    from_literal := '5'; from_text := '5'::text; from_integer := 5;
    RETURN concat_ws('|', initial, from_literal, from_text, from_integer);
END $$;
SELECT assign_hours();
-- DISTINCT ON a constant key of ROLLUP is refused. PostgreSQL 17 returns one row, which depends on its plan.
SELECT count(*) FROM (SELECT DISTINCT ON (key) 7 AS key FROM generate_series(1, 2) GROUP BY ROLLUP (key)) groups;
-- DISCARD ALL leaves a custom parameter empty.
SET app.name = 'a';
DISCARD ALL;
SELECT current_setting('app.name', true) IS NULL;
-- A SCROLL cursor computes a row with a volatile function once. PostgreSQL calls the function again in some plans.
CREATE SEQUENCE counter;
BEGIN;
DECLARE numbers SCROLL CURSOR FOR SELECT nextval('counter') FROM generate_series(1, 2);
FETCH 2 numbers;
FETCH PRIOR numbers;
COMMIT;
