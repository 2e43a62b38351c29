-- An assigned value that already has the domain's type is not checked again.
CREATE DOMAIN amount AS int;
CREATE TABLE item (id int PRIMARY KEY, price amount, stock int);
INSERT INTO item VALUES (1, -1, 0);
ALTER DOMAIN amount ADD CONSTRAINT positive CHECK (VALUE > 0) NOT VALID;
UPDATE item SET price = price, stock = 1;
INSERT INTO item VALUES (1, 5, 2) ON CONFLICT (id) DO UPDATE SET price = item.price, stock = excluded.stock;
SELECT * FROM item;
