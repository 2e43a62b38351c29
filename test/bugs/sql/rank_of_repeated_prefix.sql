-- Of a lexeme that a query has both with and without :*, ts_rank counts the operand that PostgreSQL's sort puts first.
SELECT query, round(ts_rank('ab:1 abc:2 abd:3 c:4 e:5'::tsvector, query::tsquery)::numeric, 5)
FROM (VALUES ('ab | ab:* | c | d | e | f | g'), ('ab:* | c | d | ab | e | f | g'), ('g | ab | f | e | d | c | ab:*'),
    ('g | f | ab:* | e | ab | d | c'), ('c | d | e | ab | f | g | ab:* | h'), ('ab | g | f | ab:* | e | d | c')) queries (query);
