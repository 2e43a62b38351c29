-- ON CONFLICT DO NOTHING skips a row that conflicts on the primary key before it reaches a deferrable constraint.
CREATE TABLE item (id int PRIMARY KEY, rank int UNIQUE DEFERRABLE);
INSERT INTO item VALUES (1, 1);
INSERT INTO item VALUES (1, 2) ON CONFLICT DO NOTHING;
SELECT * FROM item;
-- A default can name the table that is being created.
CREATE TABLE event (source regclass DEFAULT 'event'::regclass);
INSERT INTO event DEFAULT VALUES RETURNING source;
