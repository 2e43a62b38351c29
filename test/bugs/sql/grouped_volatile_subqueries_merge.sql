-- Two volatile subqueries with the same text each run, also if the query groups by them.
CREATE TABLE items (id int PRIMARY KEY);
INSERT INTO items VALUES (1), (2);
CREATE SEQUENCE numbers;
SELECT (SELECT nextval('numbers')), (SELECT nextval('numbers')) FROM items GROUP BY 1, 2;
SELECT (SELECT nextval('numbers')), (SELECT nextval('numbers')) FROM items GROUP BY 1;
