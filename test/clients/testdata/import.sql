-- Adds to dump.sql what a plain restore rejects or changes.
SET search_path = public;
CREATE ROLE "Source Owner" LOGIN PASSWORD 'p@ss/word';
CREATE ROLE member;
CREATE ROLE reader LOGIN IN ROLE member;
CREATE ROLE auditor;
ALTER DATABASE shop OWNER TO "Source Owner";
ALTER DATABASE shop SET search_path = public, "Odd, Schema";
ALTER DATABASE shop SET TimeZone = 'Asia/Tokyo';
ALTER DATABASE shop SET bytea_output = 'escape';
ALTER DATABASE shop SET default_transaction_read_only = on;
ALTER ROLE reader SET statement_timeout = '5s';

CREATE TABLE notes (id serial PRIMARY KEY, author text, removed int, body text, weight float8);
ALTER TABLE notes DROP removed;
ALTER TABLE notes OWNER TO "Source Owner";
INSERT INTO notes (author, body, weight) SELECT 'user' || n % 20, repeat(md5(n::text), 4), 1.0 / n FROM generate_series(1, 20000) n;
ALTER TABLE notes ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
CREATE POLICY own ON notes TO member USING (author = 'user1');
CREATE POLICY everything ON notes TO "Source Owner", postgres USING (id <= 10);
COMMENT ON POLICY own ON notes IS 'Own rows';
GRANT SELECT ON notes TO member WITH GRANT OPTION;
SET ROLE member;
GRANT SELECT ON notes TO auditor;
RESET ROLE;
ALTER DEFAULT PRIVILEGES FOR ROLE "Source Owner" IN SCHEMA public GRANT SELECT ON TABLES TO member;

CREATE SCHEMA "Odd, Schema" AUTHORIZATION auditor;
CREATE TABLE "Odd, Schema"."it's ""quoted""; é" ("a b" text, amount int);
ALTER TABLE "Odd, Schema"."it's ""quoted""; é" OWNER TO auditor;
INSERT INTO "Odd, Schema"."it's ""quoted""; é" VALUES ('\.', -1), ('\.', -1), (E'a\r\nb', NULL);
ALTER TABLE "Odd, Schema"."it's ""quoted""; é" ADD CHECK (amount > 0) NOT VALID;
CREATE TABLE no_columns ();
INSERT INTO no_columns DEFAULT VALUES;

CREATE TABLE audit (id int PRIMARY KEY, parent_id int REFERENCES audit);
INSERT INTO audit VALUES (1, 2), (2, NULL);
CREATE FUNCTION reject_row() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  RAISE '
\restrict abc
COPY audit FROM stdin;';
END $$;
CREATE TRIGGER reject BEFORE INSERT ON audit FOR EACH ROW EXECUTE FUNCTION reject_row();
CREATE FUNCTION count_audit() RETURNS bigint BEGIN ATOMIC SELECT 1; SELECT count(*) FROM audit; END;
CREATE MATERIALIZED VIEW audit_share AS SELECT 10 / count(*) AS share FROM audit;
