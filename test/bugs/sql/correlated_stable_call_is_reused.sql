-- A correlated subquery runs for each outer row, also if its function is wrongly declared STABLE.
CREATE SEQUENCE s;
CREATE FUNCTION take_value() RETURNS bigint LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN nextval('s'); END $$;
SELECT (SELECT take_value() WHERE g = g) FROM (VALUES (1), (1), (1)) v(g);
