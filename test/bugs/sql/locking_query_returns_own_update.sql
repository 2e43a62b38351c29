-- PostgreSQL computes the select list before it locks a row, and skips a row that the statement has changed.
CREATE TABLE job (id int PRIMARY KEY, state int);
INSERT INTO job VALUES (1, 0), (2, 0);
CREATE FUNCTION finish_job(job_id int) RETURNS int LANGUAGE sql AS 'UPDATE job SET state = 1 WHERE id = job_id RETURNING id';
SELECT finish_job(id) FROM job FOR UPDATE;
SELECT sum(state) FROM job;
