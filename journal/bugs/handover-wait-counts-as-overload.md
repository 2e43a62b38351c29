# A wait during a handover counts as overload

**Found by** `TestCrashDuringSplit`, with four copies on two cores: three got `53000` for 10 to 24 writes.

**Cause.** A node sheds a new transaction that has queued for 1 s among over 32 requests of its database. That time ran from the request's arrival, and so included its waits for frozen locks,
a lock recovery or a change of the header. A log showed that all 53 refusals came from this rule, 1.1 s after the start of a leadership. None came from the gate, so the guess that the test
was too strict for saturated cores was wrong.

**Fix.** The queue time ends at the request's first attempt. All four copies then passed. In two, 32 requests waited for 1.1 s, of which the sampled ones had queued for under 4 µs.
Why the new leadership held them for that long was not examined.

**Test.** `TestWaitForAHandoverShedsNothing`.
