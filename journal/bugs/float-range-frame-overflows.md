# A `RANGE` frame of floats overflows

**Found by** an independent tester (a model).

**How it shows.** `RANGE BETWEEN CURRENT ROW AND 1e308 FOLLOWING` gives `22003` for a value of 1e308. PostgreSQL returns the rows.

**Cause.** The boundary is an ordinary addition, which checks for overflow.

**Fix.** The frame adds a float offset itself, so the boundary becomes infinite, as in PostgreSQL.

**Tests.** `TestSQL/query/float_range_frames` and test/bugs/sql/float_range_frame_overflows.
