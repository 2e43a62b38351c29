-- A set-returning SQL function in a select list computes only the rows that LIMIT takes.
CREATE SEQUENCE s;
CREATE FUNCTION take_values() RETURNS SETOF bigint LANGUAGE sql AS $$ SELECT nextval('s') FROM generate_series(1, 5) $$;
SELECT take_values() LIMIT 2;
SELECT currval('s');
CREATE FUNCTION divide_rows() RETURNS SETOF int LANGUAGE sql AS $$ SELECT 6 / (3 - i) FROM generate_series(1, 5) i $$;
SELECT divide_rows() LIMIT 2;
