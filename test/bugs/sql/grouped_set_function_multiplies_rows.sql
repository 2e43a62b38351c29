-- Promise S5. GROUP BY matches only the first of two equal set-returning calls with a volatile argument, and the second runs for each group.
CREATE FUNCTION get_slot_count() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 2; END';
SELECT * FROM (SELECT DISTINCT generate_series(1, get_slot_count()) AS a, generate_series(1, get_slot_count()) AS b
    GROUP BY generate_series(1, get_slot_count())) AS slot ORDER BY a, b;
-- Control: a constant argument.
SELECT * FROM (SELECT DISTINCT generate_series(1, 2) AS a, generate_series(1, 2) AS b GROUP BY generate_series(1, 2)) AS slot ORDER BY a, b;
