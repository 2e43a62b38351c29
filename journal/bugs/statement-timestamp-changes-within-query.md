# `statement_timestamp()` changed within one query

**Found by** an independent tester (a model) of the clients.

**How it showed.** The statements of one simple query had different values. In PostgreSQL it is the arrival time of the message.

**Cause.** Each statement read the clock.

**Fix.** The query reads it once. As in PostgreSQL, that is also `now()` of each transaction that starts in the query. Each statement keeps its own
`statement_timeout` and its own snapshot of `pg_stat_activity`.

**Tests.** `TestStatementsOfOneQueryShareTheirTimestamp`, test/bugs/clients/statement_timestamp_changes_within_query.

**Regression,** found by another independent tester (a model). `query_start` in `pg_stat_activity` still had each statement's own time. It now has the query's.
Tests: `TestQueryStartIsTheStatementTimestamp`, test/bugs/sql/query_start_differs_from_statement_timestamp.
