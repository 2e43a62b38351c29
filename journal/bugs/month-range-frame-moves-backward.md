# A `RANGE` frame in months moved backward

**Found by** an independent tester (a model).

**How it showed.** With `RANGE '1 month' PRECEDING`, March 31 at midnight included a row of February 29 that March 30 at noon had left out. PostgreSQL leaves it out for both.

**Cause.** Each row searched the whole partition for its boundary, as the standard says. PostgreSQL only advances its bounds.

**Fix.** A bound never moves backward within a partition.

**Test.** `TestSQL/query/window_months`, test/bugs/sql/month_range_frame_differs_at_month_end.
