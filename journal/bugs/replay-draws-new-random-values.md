# A replay drew other random values

**Found by** an independent tester (a model) of the history check.

**How it showed.** A block whose key came from `random()` got `40P01`, although its client had seen only `INSERT 0 1`.

**Cause.** The block was the deadlock's preferred victim, and its replay wrote another key. Only UUIDs and sequence values were recorded.

**Fix.** All other random functions of a statement draw from one ChaCha8 generator, whose seed is recorded. Recording each value would have made a large statement exceed the record's limit.
The first 1,024 readings of `clock_timestamp()` and `timeofday()` in a statement are recorded too.

**Cost.** About 400 bytes for each recorded statement that draws a value.

**Tests.** `TestReplayRepeatsRandomValuesAndClockReadings`, and test/bugs/history/deadlock_error_after_random_default.

[A single replay](../single-replay.md) has since replaced the mechanism that `TestReplayRepeatsRandomValuesAndClockReadings` tested, so that test no longer exists.
