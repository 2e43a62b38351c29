# `DISTINCT ON` evaluated a volatile key twice

**Found by** the model that fixed it, in a comparison of call counts with PostgreSQL 17.

**How it showed.** `SELECT DISTINCT ON (nextval('s') % 2) i ... ORDER BY nextval('s') % 2, i` returned two rows of one group, and none of the other. Without `ORDER BY`, a volatile result column also ran only for the returned rows, and in PostgreSQL for all.

**Cause.** The sort and the comparison each evaluated a key that was no result column. Result columns were always evaluated last.

**Fix.** Such a key gets a register. Without `ORDER BY`, volatile columns are evaluated before the sort, unless `WHERE` fixes every key, in which case PostgreSQL reads one row.

**Cost.** The functions of such columns run more often than on b8828e1.

**Tests.** `TestSQL/query/volatile_distinct_on`, test/bugs/sql/distinct_on_volatile_key_runs_twice.
