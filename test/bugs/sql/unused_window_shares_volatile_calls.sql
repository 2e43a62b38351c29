-- Promise S5. The volatile key of a window whose column is not read replaces every equal call of the select list.
CREATE TABLE player (id int PRIMARY KEY);
INSERT INTO player VALUES (1), (2), (3), (4);
CREATE VIEW placement AS SELECT id, random() * 100 AS x, random() * 100 AS y, row_number() OVER (ORDER BY random()) AS turn FROM player;
SELECT count(*) FILTER (WHERE x = y) FROM placement;
-- Control: a key that is not volatile.
SELECT count(*) FILTER (WHERE x = y) FROM (SELECT random() * 100 AS x, random() * 100 AS y, row_number() OVER (ORDER BY id) FROM player) AS placed;
