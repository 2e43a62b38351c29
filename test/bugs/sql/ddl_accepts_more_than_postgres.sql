-- PostgreSQL refuses an identity column of a domain, and TRUNCATE of a table with pending deferred checks.
CREATE DOMAIN positive AS int CHECK (VALUE > 0);
CREATE TABLE numbered (id positive GENERATED ALWAYS AS IDENTITY);
CREATE TABLE parent (id int PRIMARY KEY);
CREATE TABLE child (parent_id int REFERENCES parent DEFERRABLE INITIALLY DEFERRED);
BEGIN;
INSERT INTO child VALUES (1);
TRUNCATE child;
ROLLBACK;
