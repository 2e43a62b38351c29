-- An ORDER BY expression that equals a select-list item is that item, also if an aggregate or a subquery in it calls a volatile function.
CREATE TABLE ticket (player int, weight int);
INSERT INTO ticket SELECT n % 50, 1 + n % 3 FROM generate_series(1, 200) n;
CREATE FUNCTION is_sorted(scores float8[]) RETURNS boolean RETURN scores = ARRAY(SELECT unnest(scores) ORDER BY 1);
CREATE FUNCTION get_points(weight int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN weight; END';
SELECT 'control', is_sorted(ARRAY(SELECT sum(random() * weight) FROM ticket GROUP BY player ORDER BY 1));
SELECT 'aggregate', is_sorted(ARRAY(SELECT sum(random() * weight) FROM ticket GROUP BY player ORDER BY sum(random() * weight)));
SELECT 'subquery', is_sorted(ARRAY(SELECT (SELECT random() * weight) FROM ticket ORDER BY (SELECT random() * weight)));
SELECT 'ordered aggregate', is_sorted(array_agg(random() ORDER BY random())) FROM ticket;
SELECT 'window', is_sorted(array_agg(score ORDER BY rank)) FROM (SELECT random() AS score, rank() OVER (ORDER BY random()) FROM ticket) ranked;
SELECT DISTINCT sum(get_points(weight)) FROM ticket GROUP BY player ORDER BY sum(get_points(weight));
SELECT DISTINCT 1 + (SELECT get_points(weight)) FROM ticket ORDER BY 1 + (SELECT get_points(weight));
CREATE TEMPORARY SEQUENCE counter;
SELECT max(nextval('counter')) FROM ticket ORDER BY max(nextval('counter'));
