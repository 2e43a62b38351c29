-- A difference in docs/queries.md: a view's STABLE call runs once for each of its rows.
-- PostgreSQL merges a view into its query, and so calls a STABLE function for each use of its column.
CREATE SEQUENCE s;
CREATE FUNCTION take_value() RETURNS bigint STABLE LANGUAGE plpgsql AS 'BEGIN RETURN nextval(''s''); END';
CREATE VIEW v AS SELECT take_value() AS n;
SELECT n, n FROM v;
