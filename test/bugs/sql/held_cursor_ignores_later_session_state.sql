-- PostgreSQL calls the volatile functions of a held cursor at FETCH, so they see a later SET or nextval. In baltradb, they keep the settings of DECLARE (docs/sql.md).
CREATE SEQUENCE s;
CREATE FUNCTION get_label() RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN current_setting(''app.label''); END';
SET app.label = 'old';
SELECT nextval('s');
BEGIN;
DECLARE labels CURSOR WITH HOLD FOR SELECT get_label();
DECLARE numbers CURSOR WITH HOLD FOR SELECT currval('s');
SET app.label = 'new';
SELECT nextval('s');
SAVEPOINT before_fetch;
FETCH labels;
ROLLBACK TO before_fetch;
FETCH numbers;
COMMIT;
-- PostgreSQL's COMMIT may call the functions of the fetched rows again. baltradb computes each row once.
CREATE TABLE item AS SELECT generate_series(1, 2) id;
CREATE TABLE subscriber (id int);
CREATE TABLE outbox (id int);
CREATE FUNCTION notify_subscribers(item_id int) RETURNS int LANGUAGE plpgsql AS 'BEGIN INSERT INTO outbox SELECT item_id FROM subscriber; RETURN item_id; END';
BEGIN;
DECLARE items CURSOR WITH HOLD FOR SELECT notify_subscribers(id) FROM item;
FETCH ALL items;
INSERT INTO subscriber VALUES (1);
COMMIT;
SELECT count(*) FROM outbox;
