# A slow HTTP reader got a truncated result

**Found by** an independent tester (a model).

**How it showed.** A response that took over a minute to read ended early, with status 200.

**Cause.** One write deadline covered the whole body.

**Fix.** All transports write through `output.Sender`, which renews the session's send timeout for each 256 KiB. For HTTP that is at least a minute.

**Cost.** An unread response stays in its database's memory account for 5 minutes by default, unless the node reclaims it.

**Tests.** `TestSlowReaderGetsWholeResponse`, and clients/slow_http_reader_gets_truncated_result.
