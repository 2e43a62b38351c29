# `'now'` in a prepared statement was read at each execution

**Found by** the manual's list of differences.

**Cause.** Plans are shared, so they keep the text of a literal that depends on the session, and read it when they run.

**Fix.** A prepared statement keeps the time of the transaction that prepared it, as it keeps the time zone. A statement that is forwarded
to a hot row's owner carries that time.

**Cost.** A program that relied on the old manual, with a driver that prepares statements by itself, must write `now()` or `current_date`.
The forwarded request has one more field.

**Tests.** `TestLiteralNowIsTheTransactionTimeOfParse`, test/bugs/sql/prepared_now_literal.
