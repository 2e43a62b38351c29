-- GROUPING in ORDER BY and a window can name a grouping key that is an immutable expression.
CREATE TABLE sale (region text, amount int);
INSERT INTO sale VALUES ('east', 1), ('west', 2);
SELECT extract(year FROM date '2020-01-01') AS year, region, sum(amount) FROM sale GROUP BY ROLLUP (1, 2)
ORDER BY GROUPING(extract(year FROM date '2020-01-01'), region), 2;
SELECT 'a' || 'b' AS label, sum(amount) FROM sale GROUP BY ROLLUP (label) ORDER BY GROUPING('a' || 'b');
SELECT 'a' || 'b' AS label, rank() OVER (ORDER BY 'a' || 'b') FROM sale GROUP BY ROLLUP (1) ORDER BY 2;
-- Control: GROUPING is a result column.
SELECT 'a' || 'b' AS label, GROUPING('a' || 'b') FROM sale GROUP BY ROLLUP (label) ORDER BY 2;
