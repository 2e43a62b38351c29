-- A volatile function of a WITH HOLD cursor sees the writes that precede its FETCH.
CREATE TABLE item (id int);
CREATE FUNCTION count_items() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM item); END';
BEGIN;
DECLARE held CURSOR WITH HOLD FOR SELECT count_items();
INSERT INTO item VALUES (1);
FETCH held;
COMMIT;
