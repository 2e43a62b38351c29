-- A set-returning window key with a volatile argument advances together with its repetitions in the select list.
CREATE FUNCTION get_ids() RETURNS int[] LANGUAGE plpgsql AS 'BEGIN RETURN ARRAY[1, 2]; END';
SELECT 'control', unnest(get_ids()), rank() OVER (ORDER BY unnest(get_ids())) ORDER BY 2;
SELECT 'repeated', unnest(get_ids()), unnest(get_ids()) * 10, rank() OVER (ORDER BY unnest(get_ids())) ORDER BY 2, 3;
