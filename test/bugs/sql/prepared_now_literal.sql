-- PREPARE converts the literal 'now' to a constant.
PREPARE p AS SELECT 'now'::timestamptz < now();
SELECT pg_sleep(0.01);
EXECUTE p;
