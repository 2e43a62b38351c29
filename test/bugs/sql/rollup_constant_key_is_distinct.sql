-- A difference in docs/queries.md: a constant key differs from its NULL, as in PostgreSQL 18.
-- PostgreSQL 17 ignores a constant key of grouping sets in DISTINCT and PARTITION BY, although a set makes it NULL.
CREATE TABLE sale (region text);
INSERT INTO sale VALUES ('a'), ('b');
SELECT count(*) FROM (SELECT DISTINCT 'all'::text FROM sale GROUP BY ROLLUP (1)) kinds;
SELECT count(*) OVER (PARTITION BY 'all'::text) FROM sale GROUP BY ROLLUP ('all'::text, region) ORDER BY 1;
