-- A timestamptz literal in the predicate of ON CONFLICT is read in the session's time zone.
SET TimeZone = 'Asia/Tokyo';
CREATE TABLE event (id int, created_at timestamptz);
CREATE UNIQUE INDEX ON event (id) WHERE created_at > '2020-01-01';
INSERT INTO event VALUES (1, '2021-01-01') ON CONFLICT (id) WHERE created_at > '2020-01-01' DO NOTHING;
SELECT count(*) FROM event;
