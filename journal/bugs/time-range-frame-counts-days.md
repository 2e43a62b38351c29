# A `RANGE` frame over `time` counts days

**Found by** an independent tester (a model).

**How it shows.** A RANGE window frame over a time column counts the days and months of its offset, which PostgreSQL ignores.

**Cause,** as read in the code. `Binder.bindRangeBoundary` in `internal/sql/binder/window.go` converts the key to interval and adds the whole offset, and `checkRangeOffset` in
`internal/sql/exec/window_frame.go` compares the whole offset with zero.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/sql/time_range_frame_counts_days.
