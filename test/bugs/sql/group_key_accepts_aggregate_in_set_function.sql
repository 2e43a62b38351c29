-- A group key cannot contain an aggregate, also in the argument of a set-returning function.
SELECT abs(count(*)) FROM generate_series(1, 3) GROUP BY 1;
SELECT generate_series(1, count(*)) FROM generate_series(1, 3) GROUP BY 1;
