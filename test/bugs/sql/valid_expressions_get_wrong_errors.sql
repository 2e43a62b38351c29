-- Valid SQL either works or gives 0A000.
CREATE TABLE person (name text);
CREATE FUNCTION display_name(person) RETURNS text RETURN upper($1.name);
CREATE FUNCTION get_outcome(statement text) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE statement;
  RETURN 'ok';
EXCEPTION
  WHEN feature_not_supported THEN RETURN 'ok';
  WHEN OTHERS THEN RETURN SQLSTATE;
END $$;
SELECT 'control', get_outcome('SELECT display_name(person) FROM person');
SELECT 'computed field', get_outcome('SELECT person.display_name FROM person');
SELECT 'time zone', get_outcome($$SELECT 'Tue Mar 05 2024 10:00:00 GMT+0100'::timestamptz$$);
SELECT 'interval', get_outcome($$SELECT '1mon1d'::interval$$);
SELECT 'address', get_outcome($$SELECT '10.0.0.1'::inet + 1$$);
