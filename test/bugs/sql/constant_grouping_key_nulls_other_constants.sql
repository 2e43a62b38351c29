-- A constant key of ROLLUP does not turn equal constants elsewhere into NULL.
CREATE TABLE sale (amount int);
INSERT INTO sale VALUES (1), (2);
SELECT 1 AS level, grouping(1), count(*) FROM sale GROUP BY ROLLUP (level) HAVING count(*) > 1 ORDER BY 2;
SELECT 1 + 1 AS level, 1 + 1 AS other, count(*) FROM sale GROUP BY ROLLUP (level) ORDER BY 1;
