-- PostgreSQL sorts the output of a locking subquery, so the first FETCH locks all of its rows, and later writes remove none.
CREATE TABLE job (id int PRIMARY KEY, state int);
INSERT INTO job SELECT g, 0 FROM generate_series(1, 6) g;
BEGIN;
DECLARE batch CURSOR FOR SELECT id FROM (SELECT * FROM job ORDER BY id LIMIT 3 FOR UPDATE) locked ORDER BY id;
FETCH 1 FROM batch;
UPDATE job SET state = 1 WHERE id <= 3;
FETCH ALL FROM batch;
COMMIT;
-- A row that the cursor skips does not count toward the LIMIT above a join.
CREATE TABLE task (id int PRIMARY KEY, job_id int);
INSERT INTO task SELECT g, g FROM generate_series(1, 6) g;
BEGIN;
DECLARE joined CURSOR FOR SELECT job.id FROM job LEFT JOIN task ON task.job_id = job.id ORDER BY job.id, task.id LIMIT 3 FOR UPDATE OF job;
UPDATE job SET state = 2 WHERE id IN (2, 3);
FETCH ALL FROM joined;
COMMIT;
