-- Promise S5. In a simple query, query_start is later than statement_timestamp().
SELECT 1 FROM pg_sleep(0.01) \; SELECT query_start = statement_timestamp() FROM pg_stat_activity WHERE pid = pg_backend_pid();
SELECT query_start = xact_start FROM pg_stat_activity WHERE pid = pg_backend_pid();
-- Control: the extended protocol.
SELECT query_start = statement_timestamp() FROM pg_stat_activity WHERE pid = pg_backend_pid() \bind \g
