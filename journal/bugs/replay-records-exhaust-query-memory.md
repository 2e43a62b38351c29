# The replay records of many blocks exhaust the query memory

**Found by** a model, from a `53200` in the setup of test/bugs/containment/long_blocks_bypass_overload_queue.

**How it showed.** While hundreds of long blocks were open, other statements of their database got `53200`. With that case's load held for 45 s, 122 of its 900 connections did, and none after the fix.

**Cause.** Each block could keep 1 MiB for its replay whatever the database had left, so 128 of them filled its memory on a node of 1 GiB. A record is optional, but a query's memory is not.

**Fix.** Beyond 32 KiB, a record grows only while the database uses at most three quarters of its limit.

**Cost.** Above that use, a long block is not replayed, so a conflict gives it `40001` or `40P01`.

**Test.** `TestReplayRecordsLeaveMemoryToQueries`.
