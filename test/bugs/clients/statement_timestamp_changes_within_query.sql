-- statement_timestamp() is the arrival time of the client's message. psql sends statements joined by \; as one query.
CREATE TABLE event (created_at timestamptz DEFAULT statement_timestamp());
SELECT 'control', statement_timestamp() = now();
INSERT INTO event DEFAULT VALUES \; DO 'BEGIN PERFORM pg_sleep(0.01); END' \; INSERT INTO event DEFAULT VALUES \;
SELECT count(*) FROM event WHERE created_at = statement_timestamp();
