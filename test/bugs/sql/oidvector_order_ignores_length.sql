-- PostgreSQL orders oidvector values by their length first.
SELECT '7'::oidvector < '5 6';
