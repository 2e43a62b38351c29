# A `RANGE` frame over `time` counts days

**Found by** an independent tester (a model).

**How it showed.** A RANGE window frame over a time column counts the days and months of its offset, which PostgreSQL ignores.

**Cause.** `Binder.bindRangeBoundary` in `internal/sql/binder/window.go` converts the key to interval and adds the whole offset, and `checkRangeOffset` in
`internal/sql/exec/window_frame.go` compares the whole offset with zero.

**Fix.** The boundary and the test of the sign use only the time field. The offset itself is unchanged, and so is the text of a view.

**Tests.** `TestSQL/query/time_range_frames`, test/bugs/sql/time_range_frame_counts_days.
