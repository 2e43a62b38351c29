-- The levels of a self-referencing cascade fire a statement trigger separately if a row trigger reads the transition table.
CREATE TABLE t (id int PRIMARY KEY, parent int REFERENCES t ON DELETE CASCADE);
CREATE TABLE log (n serial PRIMARY KEY, level text, ids text);
CREATE FUNCTION log_rows() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO log (level, ids) SELECT TG_LEVEL, string_agg(id::text, ',' ORDER BY id) FROM old_rows;
    RETURN NULL;
END $$;
CREATE TRIGGER per_row AFTER DELETE ON t REFERENCING OLD TABLE AS old_rows FOR EACH ROW EXECUTE FUNCTION log_rows();
CREATE TRIGGER per_statement AFTER DELETE ON t REFERENCING OLD TABLE AS old_rows FOR EACH STATEMENT EXECUTE FUNCTION log_rows();
INSERT INTO t VALUES (1, NULL), (2, 1), (3, 2);
DELETE FROM t WHERE id = 1;
SELECT level, ids FROM log ORDER BY n;
