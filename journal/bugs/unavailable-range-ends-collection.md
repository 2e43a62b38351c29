# One unavailable range ended a node's collection

**Found by** an independent tester (a model) of the operator's tools, by reading the code. A Go test confirmed it: while one range failed, no object was deleted, so the bytes of deleted databases stayed.

**Cause.** The collector asks the index of every database that has an extent in an expired object, and stopped at the first error.

**Fix.** A failed request marks its range. The range's other databases get no request in that collection, since each would wait 10 s. Their objects stay, with their reviews, and the others are collected. The collection still counts as failed.

**Limit.** An object that has an extent of such a database stays whole until the range returns, because only that index can move the extent.

**Test.** `TestUnavailableRangeKeepsOnlyItsOwnObjects`.
