-- A repeated group that matches only the empty string captures as in PostgreSQL.
SELECT regexp_match('a', '((){1,1}?)?');
SELECT 'a' ~ '((){1,1}?)?\1';
SELECT 'a' ~ '((){1,1}?)?\2';
SELECT regexp_match('a', '(()*?)*');
SELECT regexp_match('a', '(()+?)?a');
