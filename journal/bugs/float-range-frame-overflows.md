# A `RANGE` frame of floats overflows

**Found by** an independent tester (a model).

**How it shows.** `RANGE BETWEEN CURRENT ROW AND 1e308 FOLLOWING` gives `22003` for a value of 1e308. PostgreSQL returns the rows.

**Cause.** The boundary is an ordinary addition, which checks for overflow.

**Open.** No fix has been tried. The error is explicit, and needs values near the type's limit.

**Test.** The expected failure test/bugs/sql/float_range_frame_overflows.
