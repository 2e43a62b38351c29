-- PostgreSQL computes only the fetched rows of a cursor, also in a routine that can commit.
CREATE SEQUENCE s;
DO $$ DECLARE c CURSOR FOR SELECT nextval('s') FROM generate_series(1, 5); n bigint; BEGIN OPEN c; FETCH c INTO n; CLOSE c; COMMIT; END $$;
SELECT currval('s');
