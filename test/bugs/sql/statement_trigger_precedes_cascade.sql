-- A parent's AFTER statement trigger fires before the cascade deletes the grandchildren.
CREATE TABLE parent (id int PRIMARY KEY);
CREATE TABLE child (id int PRIMARY KEY REFERENCES parent ON DELETE CASCADE);
CREATE TABLE grandchild (id int PRIMARY KEY REFERENCES child ON DELETE CASCADE);
CREATE TABLE log (grandchild_count bigint);
CREATE FUNCTION log_count() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log SELECT count(*) FROM grandchild; RETURN NULL; END $$;
CREATE TRIGGER per_statement AFTER DELETE ON parent EXECUTE FUNCTION log_count();
INSERT INTO parent VALUES (1);
INSERT INTO child VALUES (1);
INSERT INTO grandchild VALUES (1);
DELETE FROM parent;
SELECT * FROM log;
