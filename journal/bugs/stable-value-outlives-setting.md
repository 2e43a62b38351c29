# A statement kept values that depend on a changed setting

**Found by** an independent tester (a model) of SQL results.

**Symptom.** `current_setting` returned its first value although the statement called `set_config` for each row. A `timestamptz`
literal of a prepared statement or a cursor followed a later `SET TimeZone`.

**Cause.** A `STABLE` call without column arguments was cached for the statement. Literals of date and time types are read at
execution, because sessions share plans.

**Fix.** A cached value is dropped when any setting changes. A literal is read in the time zone of its `PREPARE` or of the start
of its statement, and a statement whose zone differs from the present one is not forwarded to another node.

**Cost.** One comparison per use of a cached value.

**Tests.** test/bugs/sql/stable-call-after-set-config, test/bugs/sql/prepared-literal-time-zone and `TestSQL/query/volatility`.
