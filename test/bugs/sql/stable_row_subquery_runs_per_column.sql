-- SET (a, b) = (SELECT ...) evaluates its subquery once per row, also if it calls a STABLE function.
CREATE TABLE account (id int PRIMARY KEY, token text, token_hash text);
INSERT INTO account VALUES (1), (2), (3);
CREATE FUNCTION make_token(id int) RETURNS text STABLE LANGUAGE plpgsql AS $$ BEGIN RETURN id || gen_random_uuid()::text; END $$;
UPDATE account SET (token, token_hash) = (SELECT token, md5(token) FROM make_token(account.id) token);
SELECT id, md5(token) = token_hash FROM account ORDER BY id;
CREATE FUNCTION trace_call(id int) RETURNS int STABLE LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE 'call'; RETURN id; END $$;
UPDATE account SET (token, token_hash) = (SELECT n, n FROM trace_call(account.id) n) WHERE id = 1;
-- Control: the same function as VOLATILE.
ALTER FUNCTION make_token VOLATILE;
UPDATE account SET (token, token_hash) = (SELECT token, md5(token) FROM make_token(account.id) token);
SELECT id, md5(token) = token_hash FROM account ORDER BY id;
