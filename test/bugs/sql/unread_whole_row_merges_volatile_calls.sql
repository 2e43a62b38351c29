-- Promise S5: a field selection or an unread whole-row reference does not read the window's column, so x and y are independent.
CREATE TABLE player AS SELECT generate_series(1, 4) AS id;
CREATE VIEW placement AS SELECT id, random() * 100 AS x, random() * 100 AS y, row_number() OVER (ORDER BY random()) AS turn FROM player;
-- The control has no whole-row reference.
SELECT count(*) FILTER (WHERE p.x = p.y) FROM placement p;
SELECT count(*) FILTER (WHERE (p).x = (p).y) FROM placement p;
SELECT count(*) FILTER (WHERE x = y) FROM (SELECT x, y, to_json(p) FROM placement p) q;
