-- DISTINCT ON returns the first row for each value of a volatile key.
CREATE SEQUENCE s;
SELECT DISTINCT ON (nextval('s') % 2) i FROM generate_series(1, 4) i ORDER BY nextval('s') % 2, i;
