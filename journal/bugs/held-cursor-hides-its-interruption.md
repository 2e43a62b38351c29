# An interrupted `DECLARE ... WITH HOLD` gave `55000`

**Found by** a CI run under the race detector, in which `TestMemoryIsBoundedAndReturned` got `55000` in place of `53200`.

**Cause.** The executor returned a result row together with the error of charging it, such as a timeout or the watchdog's. The materialization of a cursor kept
the row, dropped the error, and then found the portal failed. The search for an exclusion conflict dropped that error too.

**Fix.** `Cursor.Next` returns no row with an error. It has no cost.

The watchdog had ended the statement because the test's client shares the node's heap. The test now discards its 20 MB of results while it reads them.

**Test.** `TestInterruptedCursorReturnsNoRowWithItsError`.
