# A slow HTTP reader gets a truncated result

**Found by** an independent tester (a model).

**How it shows.** An HTTP client that reads a large result at a steady rate gets a truncated body with status 200 after one minute.

**Cause,** as read in the code. `streamedBody.sendResponse` (`internal/sqlhttp/exchange.go`) and `plainExchange.sendResponse` (`internal/sqlhttp/plain_exchange.go`) set one write deadline,
`transferTimeout`, for the whole body. `connection.Send` (`internal/pgwire/connection.go`) renews its deadline for each 256 KiB.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/clients/slow_http_reader_gets_truncated_result.
