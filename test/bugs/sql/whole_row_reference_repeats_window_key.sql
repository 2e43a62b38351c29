-- A whole-row reference uses a subquery's window call, so a select item that equals the window's volatile key is that key.
CREATE TEMPORARY SEQUENCE counter;
SELECT 'control', ticket, rank FROM (SELECT nextval('counter') AS ticket, rank() OVER (ORDER BY nextval('counter') DESC) FROM generate_series(1, 3)) ranked;
ALTER SEQUENCE counter RESTART;
SELECT 'whole row', to_jsonb(ranked) FROM (SELECT nextval('counter') AS ticket, rank() OVER (ORDER BY nextval('counter') DESC) FROM generate_series(1, 3)) ranked;
