-- DROP PROCEDURE accepts the types of all parameters without their modes, as CALL lists them.
CREATE PROCEDURE control_total(customer int, OUT total int) LANGUAGE sql AS 'SELECT 1';
DROP PROCEDURE IF EXISTS control_total(int, OUT int);
CREATE PROCEDURE get_total(customer int, OUT total int) LANGUAGE sql AS 'SELECT 1';
DROP PROCEDURE IF EXISTS get_total(int, int);
SELECT count(*), min(proname) FROM pg_proc WHERE proname IN ('control_total', 'get_total');
