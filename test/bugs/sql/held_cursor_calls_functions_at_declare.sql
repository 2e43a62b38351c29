-- A WITH HOLD cursor calls its volatile functions at FETCH and COMMIT.
CREATE SEQUENCE s;
BEGIN;
DECLARE held CURSOR WITH HOLD FOR SELECT nextval('s') FROM generate_series(1, 2);
SELECT nextval('s');
COMMIT;
FETCH ALL held;
