-- These statements must not get 0A000. The first takes one job of a queue, and the second locks a parent for each child.
CREATE TABLE queue (id int PRIMARY KEY, name text UNIQUE, n int DEFAULT 0);
CREATE TABLE job (id int PRIMARY KEY, queue_id int, state text DEFAULT 'ready');
CREATE INDEX ON job (queue_id, id);
INSERT INTO queue VALUES (0, 'a'), (1, 'b'), (2, 'c');
INSERT INTO job SELECT i, i % 3 FROM generate_series(1, 9) i;
UPDATE job SET state = 'running' FROM queue, LATERAL (SELECT id FROM job WHERE queue_id = queue.id ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) next
WHERE job.id = next.id AND job.queue_id = queue.id AND queue.name = 'a' RETURNING job.id;
UPDATE queue SET n = old.n + 1 FROM job, LATERAL (SELECT n FROM queue WHERE id = job.queue_id FOR UPDATE) old WHERE queue.id = job.queue_id;
SELECT array_agg(n ORDER BY id) FROM queue;
