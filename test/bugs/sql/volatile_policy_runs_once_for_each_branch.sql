-- A VOLATILE function in a policy runs for each row, also if it reads no column and another policy has an indexed condition.
CREATE SEQUENCE call_count;
CREATE FUNCTION is_odd_call() RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN RETURN nextval('call_count') % 2 = 1; END $$;
CREATE FUNCTION is_within_quota() RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN RETURN nextval('call_count') <= 3; END $$;
CREATE TABLE articles (id int PRIMARY KEY, author_id int);
CREATE INDEX ON articles (author_id);
INSERT INTO articles SELECT id, id FROM generate_series(1, 1000) AS id;
ALTER TABLE articles ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
CREATE POLICY author ON articles USING (author_id = 1000);
CREATE POLICY preview ON articles USING (is_odd_call());
SELECT count(*) = count(DISTINCT id), count(*) BETWEEN 500 AND 501 FROM articles;
SELECT setval('call_count', 1);
SELECT count(*) FILTER (WHERE author_id = 1000) FROM articles;
ALTER POLICY preview ON articles USING (is_within_quota());
ALTER SEQUENCE call_count RESTART;
SELECT count(*) FROM articles;
