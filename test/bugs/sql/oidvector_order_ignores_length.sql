-- PostgreSQL orders oidvector values by their length first.
SELECT v FROM (VALUES ('5 6'::oidvector), ('7')) t (v) ORDER BY v;
SELECT ('7'::oidvector, 1) < ('5 6'::oidvector, 1);
