-- An expression that already has the column's domain type is not checked against a NOT VALID constraint.
CREATE DOMAIN positive AS int;
CREATE TABLE item (id int PRIMARY KEY, quantity positive, name text);
INSERT INTO item VALUES (1, -1, 'old');
ALTER DOMAIN positive ADD CHECK (VALUE > 0) NOT VALID;
UPDATE item SET name = 'a', quantity = coalesce(NULL::positive, quantity) RETURNING name;
UPDATE item SET name = 'b', quantity = CASE WHEN id = 2 THEN 5::positive ELSE quantity END RETURNING name;
UPDATE item SET (name, quantity) = (SELECT 'c', quantity) RETURNING name;
-- Control: a plain column.
UPDATE item SET name = 'd', quantity = quantity RETURNING name;
