-- PostgreSQL evaluates a select list once more when a set-returning function ends.
CREATE SEQUENCE s;
SELECT nextval('s'), generate_series(1, 2) FROM (VALUES (1), (2)) v;
